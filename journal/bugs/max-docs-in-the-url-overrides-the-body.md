# `max_docs` in the URL overrode the body's

Status: fixed
Kind: lost data

**Found by** a tester of the clients.

**How it showed.** A delete by query with `?max_docs=50` and `"max_docs": 1` deleted 50. OpenSearch 3.5 gives a 400.

**Cause.** The URL's parameters replaced the body's.

**Fix.** Two different values are a 400.

**Test.** `SeveralIndexesIT.aWriteByQueryRefusesTwoDifferentLimits` failed without it.
