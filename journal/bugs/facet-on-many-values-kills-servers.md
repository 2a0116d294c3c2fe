# A terms facet on a keyword with many values ended every server

Status: fixed
Kind: crash or hang

**Found by** a tester.

**How it showed.** At 20M listings, a facet on 400,000 employers got a 429 after 30 s. Three facets on a unique keyword ran all three servers out of heap.

**Cause.** Keywords were counted under the numbers of one base. Each that it lacked became an object, once for each base, and was sorted through a cache with one lock. Neither the memory nor the time was counted, and a search went on past its deadline.

**Fix.** Past 8,192 such keywords, `KeywordMerge` keeps each segment's counts in about a byte for each keyword and merges them, and `BestBuckets` keeps only the best. A search looks at its deadline whenever it looks at its CPU time. See [working memory](../working-memory.md).

**Test.** `ManyKeywordsTest`, `LargeIndexTest`, `SearchMemoryTest` and `FrameRunTest.aSearchEndsHalfWayOnceNobodyWaitsForIt`.

**Cost.** A base with over 524,288 keywords in one field has its counters made anew for each facet.
