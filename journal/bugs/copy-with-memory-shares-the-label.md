# A copy with the cluster's memory mixed its rounds into the original's

Status: partly fixed
Kind: wrong answer

**Found by** checking the argument that no system could tell.

**How it showed.** A copy of running machines shipped under the original's label. Its marks hid the original's writes, and a restore gave a 200.

**Cause.** A cluster takes a new label only when its servers have restarted.

**Fix.** [The two routers now repeat each other's uuids](../log-timelines.md#what-the-repository-alone-shows), and a replay that meets a repeat gets a 409. That holds once both have shipped a round.

**Open.** A copy of the servers' memory, whose own router takes over the log before the original's next round, shares the label and repeats nothing. A new label for each router's turn would let the original set it aside. That adds a file to `branches/` at each failover, and has not been tried.

**Test.** `LogBesideACopyTest.aRoundOfACopyWithTheClustersMemoryIsRefused`. Open: `aCopyWithOnlyItsServersMemoryHidesNoWrite`.

**Cost.** A restore to a moment lists the log once more.
