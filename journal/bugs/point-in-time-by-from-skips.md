# A point in time that is paged by from skips a listing after a delete

Status: open
Kind: wrong answer

**Found by** a tester who read the promise, and tried it on a healthy cluster.

**How it shows.** A client reads the first ten listings of a point in time. One of them is deleted, or edited out of the matches. The page `from: 10` then begins with the twelfth, and the untouched eleventh is on no page.
The manual promised exact pages by `from`. Those by `search_after` are exact.

**Cause.** A server finds a view's listings in its search index, which has only those that match now. So one that leaves moves all later ones up a place. OpenSearch shows the old version in its place, which would break the second promise.

**What a fix needs.** Unlike [in a plain search](paging-by-from.md), the request names a view, so its places could be kept. Servers would run the search on every version that the pin has kept, and send a hit without a listing for each that has left.
`from` would count those, and the page would omit them. Pages could then be short or empty before the end, which some clients take for the end.

**Test.** `PointsInTimeTest.aDeleteOnAnEarlierPageHidesNoListingFromPagesByFrom`.
