# opensearch-java cannot read `GET /_nodes/stats`

Status: open
Kind: other promise

**Found by** a tester.

**How it shows.** `client.nodes().stats()` throws "Missing required property 'SearchStats.fetchCurrent'", in 3.1 and 3.9.

**Suspected cause.** The reply's `indices.search` and `indices.indexing` have one or two figures, and the client requires all of an object's once the object is there.

**To try.** Give each object all that the client requires, or leave it out. Check `jvm`, `fs`, `indices.docs` and `http` too.

**Test.** `ClientCallsIT.theJavaClientReadsTheStatisticsOfNodes` is expected to fail.
