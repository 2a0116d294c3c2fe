# The second page was a 404 if only the first asked for facets

Status: fixed
Kind: other promise

**Found by** a tester of the search kernel.

**How it showed.** With a sort by score and a query that weighs no word, a `filter` facet or a `term` suggester on one page made the next a 404.

**Cause.** A cursor's kind of mark went by whether any part of the request had read the statistics.

**Fix.** The parser notes what the query alone has read, in a `ScoreBasis`. Every user of marks goes by that, and none parses the request again to find out.

**Test.** `CursorsIT.onlyOnePageNeedHaveAFacetOrASuggester`.

**Cost.** None.
