# A scroll's test compared the weights of two routers

Status: fixed
Kind: test

**Found by** CI, once, on a busy machine.

**How it showed.** In `LongOperationsIT.aScrollShowsEachListingOnceInOrderWhileOthersComeAndGo`, a search's best score was 0.009459557, and the following scroll's 0.0058939634.

**Cause.** The scroll was right. The root had counted during the load, at 37 of 60 listings. The load's refresh renewed the weights at its own router, but the search
went to the other, which pauses for half a second after each announcement. `2e4dda70` gives the same two scores in 19 of 19 loads that are split after the 37th listing.

**Fix.** The test first refreshes through each router, as `TwoRoutersIT` does. Its assertions are the same. After that step the scores agreed in all 38 loads, split or not.

**Limit.** Routers still differ for that half second. To end that, a refresh would have to wait for every router.
