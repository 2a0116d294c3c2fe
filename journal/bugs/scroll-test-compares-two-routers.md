# A scroll's test compared the weights of two routers

Status: fixed
Kind: wrong answer

**Found by** CI, once, on a busy machine.

**How it showed.** In `LongOperationsIT.aScrollShowsEachListingOnceInOrderWhileOthersComeAndGo`, a search's best score was 0.009459557, and the following scroll's 0.0058939634.

**Cause.** The scroll was right. The root had counted during the load, at 37 of 60 listings. The load's refresh renewed the weights at its own router, but the search
went to the other, which pauses for half a second after each announcement. `2e4dda70` gives the same two scores in 19 of 19 loads that are split after the 37th listing.

**Fix.** From feature level 16, a refresh that ends with new counts has the other routers fetch them, and waits for that. The scroll's test also refreshes through each router.

**Test.** `QuietStatisticsTest.afterARefreshEveryRouterHasItsCounts`.

**Cost.** Such a refresh costs every router a message and a fetch. It waits up to 1 s for one that is frozen, and then passes it over while it ignores pings.
