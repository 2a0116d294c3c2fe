# A third cluster restored a copy's history while the original ran

Status: fixed
Kind: wrong answer

**Found by** checking the argument that no system could tell.

**How it showed.** A copy shipped a round to its original's repository. Another cluster restored a moment before the original's next round, and lacked an acknowledged write.

**Cause.** Only the original can set a copy's label aside, and it does so in its next round.

**Fix.** [The restore waits for that round](../log-timelines.md#what-the-repository-alone-shows).

**Test.** `LogBesideACopyTest.aThirdClusterWaitsToSeeWhetherTheOriginalRuns`.

**Cost.** Another cluster's restore to a moment waits up to 90 s after the source, or the router that ships its log, has restarted.
