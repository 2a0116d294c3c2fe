# An overload's test judged the queue by one instant

Status: fixed
Kind: test

**Found by** CI.

**How it showed.** `MoreWaitingTest.moreSearchesCostNoMoreAndLowerNoGoodput` found 250 searches open at 8,000 a second, and 128 at 2,000. It allows 1.5 times as many.

**Cause.** The figure was the count as the step ended, which swings widely. In the same run, at `c7684680`, the means over the step were 132 and 129, and the median latencies 95 and 98 ms.

**Fix.** The simulator also gives `mean-open`, and the test puts the same bound on that. Its workload and seed are the same.
