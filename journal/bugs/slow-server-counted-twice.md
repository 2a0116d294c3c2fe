# A slow server was counted twice, and then set the credit

Status: fixed
Kind: other

**Found by** the scale simulator, in a search for what sustained a queue on 12 servers, one of them three times as slow. Searches got 429s at rates that the servers had time for.

**How it shows.** For 250 ms after a frame went first to a spare, a router took the cluster's capacity to be the slow server's: 2,600 a second, not 6,800.
It then held a third as many searches, and took the servers to be saturated, which stops spares and most hedges. No answer is wrong.

**Cause.** Credit follows the slowest server that cannot be covered, which among 12 is the second slowest. Loads were kept by the router that sent them, so a relay and its spare both told of the same range.
The spare's own range was then missing.

**Fix.** Loads are kept by range.

**Gain.** 12 servers of one core in three ranges, with `--traced` stalls, one three times as slow and one 1.3 times. Each figure is of 6 s, after 3 s at that rate.

| Searches a second | Seeds | 429s a second, before | After | p99 ms, before | After |
|---|---|---|---|---|---|
| 6,300 | 1, 2, 3 | 4, 12, 2 | 0, 0, 0 | 102, 87, 76 | 106, 87, 85 |
| 6,800 | 1, 2 | 27, 55 | 0, 0 | 126, 179 | 131, 198 |

p99 leaves out 429s, and now counts the searches that were refused. Whether this caused the lasting queue on real processes is not known.

**Test.** `ForecastTest.aSlowServerCostsNoCreditWhileASpareTakesOverItsRange`.
