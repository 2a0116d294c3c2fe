# A null alias filter, or a size of 0, let a delete take every listing

Status: fixed
Kind: lost data

**Found by** a tester of the clients.

**How it showed.** An alias that was added with `"filter": null` showed every listing. A delete by query with `"size": 0`, meant as a dry run, deleted all matches.

**Cause.** A null filter was read as none, and a page size of 0 was raised to 1.

**Fix.** Both are a 400. So are `q` beside `query`, and a reindex's source name that is no string. Unlike OpenSearch, `PUT /{index}/_alias/{name}` refuses a null filter too. The aliases of a new index or a template still take one.

**Test.** `ExactWritesByQueryIT.aSlipIsRefused`.

**Cost.** None.
