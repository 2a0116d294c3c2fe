# A collapsed search with no match emptied its global facets

Status: fixed
Kind: wrong answer

**Found by** a tester of search answers.

**How it showed.** With `inner_hits` and a query that matched nothing, a `global` facet counted 0 of 90 listings, and `min_doc_count: 0` gave no buckets.

**Cause.** The first search only finds the groups. When it found none, it was given as the answer, and the request's aggregations never ran.

**Fix.** The whole search always follows (`ExtraHits`).

**Test.** `FacetsIT.aCollapsedSearchWithNoMatchStillHasItsGlobalFacet`.

**Cost.** Such a search runs twice, as one with matches does.
