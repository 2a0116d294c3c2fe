# A collapsed search showed one version of a listing and counted another

Status: fixed
Kind: wrong answer

**Found by** a tester of the clients.

**How it showed.** With no fault, and 40 edits a second, 42 of 1,090 answers had a facet that disagreed with their `inner_hits`.

**Cause.** The total and facets came from one search, and the inner hits from a second. A listing that was edited between them was current in the second, so nothing was amended.

**Fix.** The first search only finds the page's groups. The second gives the whole answer, and is made again if its page has another group. The second time, it also ranks the expected groups
alone, and shows those if the page has changed once more. Repeating until the page stands still would never end for the newest listings of a busy feed.

**A bug in that fix.** A tester of it got a page that skipped 28 untouched groups: an expected group had lost its best listing, and was shown with its next. Such a page is now sought again.

**Tests.** In `FacetsIT`, `aCollapsedPageSkipsNoGroupThoughOthersLoseTheirBestAllTheTime`, `innerHitsAgreeWithTheFacetsThoughSingleListingsAreEdited` and `aCollapsedPageIsFullThoughNewGroupsComeFirstAllTheTime`.

**Cost.** The groups are found twice, and a page whose groups keep changing takes three searches.
