# A point in time that was paged by from skipped a listing after a delete

Status: fixed
Kind: wrong answer

**Found by** a tester who read the promise, and tried it on a healthy cluster.

**How it showed.** A client reads the first ten listings of a point in time. One of them is deleted, or edited out of the matches. The page `from: 10` then begins with the twelfth, and the untouched eleventh is on no page.
The manual promised exact pages by `from`. Those by `search_after` are exact.

**Cause.** A server finds a view's listings in its search index, which has only those that match now. So one that leaves moves all later ones up a place. OpenSearch shows the old version in its place, which would break the second promise.

**Fix.** For a page by `from`, servers run the search on the versions that the pin has kept, and send a vacancy for each match: a hit without a version. `from` and the total count those, and the page omits the ones that no hit fills.
A vacancy comes from the share that had the version, whose index either still has it or does not. So it is counted once, even while servers are at different points of the log, and after a tombstone has lost its owner.
Its listing may have moved since, so the hit can come from another server. The router therefore asks for twice the hits, and keeps one for each id.

**Not chosen.**

- The current owner reports it. A deleted listing soon has none, and servers learn that at different moments.
- Full pages. A page that takes the next one's first listing makes that one repeat it, since the request names no earlier page.
- Gaps in every search of a point in time. The first page of a `search_after` loop would be short, and its client might stop there. So only a request that has `from` gets gaps.

**Test.** `PointsInTimeTest.aDeleteOnAnEarlierPageHidesNoListingFromPagesByFrom` and `eachListingKeepsItsPositionAsOthersLeaveAndComeBack`, `PinnedViewsTest.deletedListingsKeepTheirPositionsOnceTheirOwnersHaveGone`, and `ScrollSimulationTest.soDoesAPointInTimeThatIsPagedByFrom`.

**Cost.** Only for pages by `from` of an index that has been written to. Each member analyses each replaced version once for each search, and passes over the kept rows' keys for each page that follows a write.
