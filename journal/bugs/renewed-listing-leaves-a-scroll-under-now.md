# Under a scope with `now`, a listing whose dates are renewed leaves a scroll

Status: open
Kind: wrong answer

**Found by** a tester, who tried [the fix for such scopes](scope-with-now-loses-listings-in-paging.md).

**How it shows.** The filter is `published <= now` and `expires > now`. In mid-scroll, two listings are posted again with the present time, and two are renewed before they expire. The user may see all four throughout, and its scroll and point in time lack them. 0.3.0 lacks only the renewed ones.

**Suspected cause.** One plan has the filter as of the start and as of now, and both a listing's old version and its new one must match all of it. The new version fails the first half, or the old one the second.

**To try.** Match the old version by the filter of the start, and the present version by the present filter.

**Test.** `ScopeFiltersTest.aListingThatIsPostedAgainStaysInAScroll` is expected to fail.
