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

**Replaced keepers.** The note was still lost if all three keepers were replaced, and the routers restarted, between the two pages. From feature level 18, a keeper hands its notes to each server that becomes one.
A point in time also leaves the keepers a *token*, which travels with their notes. Only a keeper that has it is believed when it knows no note, so if all three go at once, the page is a 503. `PointsInTimeTest.norOnceEveryKeeperHasBeenReplaced` and `KeepersTest.aNoteUnderATokenIsHandedOnOrIsKnownToBeLost`.

We first named the keepers in the id, and required two of them. That needs no handover, but refused sound pages in 3 of 10 seeds of `ScrollSimulationTest`, and after every drain of the first servers.

A point in time now opens with a round to the keepers, once in 10 s on each router, and a search's first later page takes one more.

**Open.** A keeper that was away or cut off still has the token. It is believed if all that took the note meanwhile are lost, and the next page goes through another router. Requiring most keepers is the way that refused sound pages.
`KeepersTest.norIsItTakenForAbsentOnceThatKeeperIsLost` is expected to fail.
