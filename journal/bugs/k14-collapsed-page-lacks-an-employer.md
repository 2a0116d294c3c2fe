# A collapsed page lacked the newest employer that its own facet counted

Status: fixed
Kind: wrong answer

**Found by** a review of the promises, and shown by a tester of the known bugs.

**How it showed.** With `inner_hits`, 113 of 202 pages lacked their newest hit at 2,000 edits a second.

**Cause.** When the page had changed between its two searches, later tries cut it down to the groups that the first had found.

**Fix.** That fallback is gone. The page is always that of the search which gives the total and facets. If it has a group without inner hits, both searches run again on [held views](../one-view.md).

**Test.** `OneViewIT.aCollapsedPageHasTheNewestListingThatItsFacetCounts`.

**Cost.** That page has it. During a rolling upgrade no view is held, so a page that changes without rest is a 503.
