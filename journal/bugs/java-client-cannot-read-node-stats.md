# opensearch-java cannot read `GET /_nodes/stats`

Status: fixed
Kind: other promise

**Found by** a tester.

**How it showed.** `client.nodes().stats()` throws "Missing required property 'SearchStats.fetchCurrent'", in 3.1 and 3.9.

**Cause.** The reply's `indices.search` and `indices.indexing` have one or two figures, and the client requires all of an object's once the object is there.

**Fix.** Both objects have every figure that the client requires, with 0 for those that are not counted. Leaving them out would have taken `query_total` from programs that read it. `GET /_nodes` lacked required fields too.

**Test.** `ClientCallsIT.theJavaClientReadsTheStatisticsOfNodes`.
