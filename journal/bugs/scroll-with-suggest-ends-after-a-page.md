# A scroll with a facet and a suggester ended after one page

Status: fixed
Kind: wrong answer

**Found by** a tester of the fixes. A scroll with `aggs` and `suggest` but no query gave 10 of its total of 50, and then an empty page.

**Cause.** Later pages have no facets, and a search that has only suggesters matches nothing.

**Fix.** When `Scrolls` takes the facets from a body without a query, it writes out the `match_all` that they implied. The parameter `q` still overrides it.

**Test.** `PagingIT.aScrollWithAFacetAndASuggesterNeedsNoQuery`.

**Cost.** None.
