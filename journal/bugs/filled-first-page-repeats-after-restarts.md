# Pages by `from` in a point in time can repeat listings

Status: partly fixed
Kind: wrong answer

**Found by** a tester, who read [the filling of first pages](spring-cursor-gets-an-empty-page.md). That was never released.

**How it showed.** Three listings of the first page were deleted. A client that read the second page before the first got three listings on both.

**Cause.** The first page is filled up from the second, and only that order was noted.

**Fix.** The keepers note which of the two came first, and the other gets a 409. `PointsInTimeTest.norIsTheFirstFilledFromAPageThatHasBeenRead`.

**Cost.** A client that has read a later page, and goes back to a first page that has lost a listing, gets that 409 too. 0.3.0 gave it a short page.

The note was only in memory, so the second page still repeated listings if every keeper and the router had restarted. Each keeper now writes its last 10,000 such notes to the file `page-notes` in its data folder, before it answers. So the first later page of a search waits for an fsync.
We first refused every page behind a written listing once most keepers had restarted. That needs no file, but refused pages that had lost nothing, which two tests forbid. `PointsInTimeTest.norOnceEveryNodeHasRestarted`.

**Still open.** The note is lost if all three keepers are replaced, and the routers restart, between the two pages. `PointsInTimeTest.norOnceEveryKeeperHasBeenReplaced` drains them, and is expected to fail.
Storing the note with the view would end that, but changes the record store's format. Naming the keepers in the point in time's id would miss one that returns with an empty disk, and would refuse sound pages while they are only down.
