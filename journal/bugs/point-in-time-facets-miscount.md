# With a post_filter, a point in time's facets counted newer listings and lost edited ones

Status: fixed
Kind: wrong answer

**Found by** a tester of the clients.

**How it showed.** Three listings that were edited into the `post_filter`'s city were in no bucket, and five that were created in another city were counted. A `global` facet counted 22 of 20.

**Cause.** Facets left out the written listings that were found not to be hits. That looked only at those which pass the post filter, and judged them by it too.

**Fix.** `PinnedSearch.writeFacets` judges the written listings by the query alone, and for a `global` facet by whether they existed at the start. The first page of a scroll takes the same path.

**Test.** `PointsInTimeTest.facetsCountItsMatchesWhateverThePostFilterSays`.

**Cost.** A search with facets reads each edited match's old version once more, and with a `global` facet or a `min_doc_count` of 0 that of every written listing. The verdicts are remembered, in the room for notes on matches.
