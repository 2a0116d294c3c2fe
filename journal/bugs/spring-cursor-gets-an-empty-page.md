# A point in time gave Spring Data's cursor an empty first page

Status: fixed
Kind: wrong answer

**Found by** a tester, on real processes.

**How it showed.** Spring Data pages by `search_after`, and sends `from: 0` with every page. With the first 20 listings deleted, its first page was empty, and its loop saw 0 of 80.

**Cause.** Any `from` asked for [pages by position](point-in-time-by-from-skips.md), in which a listing that has left is a gap.

**Fix.** `PagesByFrom` fills a first page that has a gap, and notes that with the keepers. A later page by `from` is a 409 if it has a gap and is not the last, or if the first page was filled, since it would then repeat listings.
A listing that leaves after its page was read still costs nothing, so a client that deletes what it has read is not refused.

**Not chosen.**

- Take `from: 0` for no `from`, and change nothing else. The second page then repeats what filled the first.
- Refuse every page behind a listing that has left, with no note. That refuses the client that deletes what it has read. And if the listing has come back, nothing shows that the first page was filled.

**Test.** `PointsInTimeTest.aFirstPageIsFullThoughItHasAFrom`, `noPageByFromRepeatsWhatFilledTheFirst` and `eachListingKeepsItsPositionAsOthersLeaveAndComeBack`. `ScrollSimulationTest.soDoesAPointInTimeThatIsPagedByFrom` goes on by cursor after a 409.

**Cost.** A 409 where 0.3.0 gave a short page. A second search for a first page with a gap, and a call to the keepers for each later page by `from`. The keepers [write the note to disk](filled-first-page-repeats-after-restarts.md).
