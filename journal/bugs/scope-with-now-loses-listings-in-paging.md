# Under a scope with `now`, scrolls and points in time lost listings

Status: fixed
Kind: wrong answer

**Found by** a tester of scoped users.

**How it showed.** A user's filter was `published <= now`. Ten listings were published between two pages of a scroll. They were shown, and the last ten never came. In a point in time, listings that expired moved the later ones, so pages by `from` skipped some.

**Cause.** Each page read the filter by the present clock, and a scroll ends once it has given its first page's total.

**Fix.** A page must pass the filter as of its start, and as of now. The start alone would have been simpler, but it comes from the id, so a user could have chosen any time. A listing that expires leaves no gap that a position could keep, so later pages by `from` get a 409 once the filter has moved.

**Cost.** With a `now` that is not rounded, such a user cannot page by `from` in a point in time, and its searches may apply the filter twice.

**Test.** `ScopeFiltersTest.pagesShowOnlyWhatTheFilterAdmittedAtTheirStartAndStillDoes`.
