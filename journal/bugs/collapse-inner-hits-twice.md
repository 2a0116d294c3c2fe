# A listing with several values was an inner hit of several groups

Status: fixed
Kind: wrong answer

**Found by** a tester of search answers.

**How it showed.** Collapsed by `city`, a listing in Austin and Boston was in both groups, whose totals came to 4 of 3.

**Cause.** Groups go by a listing's smallest value, but their inner hits took every listing that had the value.

**Fix.** Inner hits take those whose smallest it is. For keywords that is a query of its own, `Node.Smallest`, since leaving out a range would read every smaller term for each group.

**Test.** `FacetsIT.aListingWithSeveralValuesIsAnInnerHitOfItsSmallestAlone`.

**Cost.** A look at each member's values, unless the segment has them as a column of single keywords. The wire has one more kind of query.
