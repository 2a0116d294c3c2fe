# Under a scope with `now`, a listing whose dates are renewed leaves a scroll

Status: fixed
Kind: wrong answer

**Found by** a tester, who tried [the fix for such scopes](scope-with-now-loses-listings-in-paging.md).

**How it showed.** The filter is `published <= now` and `expires > now`. In mid-scroll, two listings are posted again with the present time, and two are renewed before they expire. The user may see all four throughout, and its scroll and point in time lack them. 0.3.0 lacks only the renewed ones.

**Cause.** One plan has the filter as of the start and as of now, and both a listing's old version and its new one must match all of it. The new version fails the first half, or the old one the second.

**Fix.** From feature level 18, a page has a second query for the versions in its view, `Node.InView`, with the filter of the start. The present version of a written listing meets only the present filter, and an unwritten listing meets both.
The start comes from the id, so it is cut to the present. A made-up one then shows no more than the sort values of a version that the filter once admitted, of a listing that it admits now.

**Test.** `ScopeFiltersTest.aListingThatIsPostedAgainStaysInAScroll`. `soDoesOneThatIsRenewedBeforeItExpires`.

**Cost.** Such a page sends its query twice.
