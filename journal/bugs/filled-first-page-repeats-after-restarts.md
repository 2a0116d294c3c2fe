# Pages by `from` in a point in time can repeat listings

Status: fixed
Kind: wrong answer

**Found by** a tester, who read [the filling of first pages](spring-cursor-gets-an-empty-page.md). That was never released.

**How it showed.** Three listings of the first page were deleted. A client that read the second page before the first got three listings on both.

**Cause.** The first page is filled up from the second, and only that order was noted.

**Fix.** The keepers note which of the two came first, and the other gets a 409. `PointsInTimeTest.norIsTheFirstFilledFromAPageThatHasBeenRead`.

**Cost.** A client that has read a later page, and goes back to a first page that has lost a listing, gets that 409 too. 0.3.0 gave it a short page.

The note is only in memory, so the second page still repeated listings if every keeper and the router had restarted. The id now names the keepers' runs at its start. Once most of those have ended, a page is a 409 if a listing ahead of it has been written, and so is a first page with a gap.
Storing the note with the view would spare those refusals, but changes the record store's format. `PointsInTimeTest.norOnceEveryNodeHasRestarted`.
