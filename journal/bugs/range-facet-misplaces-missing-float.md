# A range facet counted a missing float below its bound

Status: fixed
Kind: wrong answer

**Found by** a tester of the fixes to facets.

**How it showed.** With `missing: 0.3` and a bound of 0.3, listings without the field were in the lower bucket.

**Cause.** The bound was rounded to a float, and the stand-in was not.

**Fix.** Both are rounded alike.

**Test.** `RangeFacetBoundsTest.soIsTheValueThatStandsInForAMissingFloat` failed without it.

**Cost.** None.
