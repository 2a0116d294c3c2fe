# A copy with the cluster's memory mixed its rounds into the original's

Status: fixed
Kind: wrong answer

**Found by** checking the argument that no system could tell.

**How it showed.** A copy of running machines shipped under the original's label. Its marks hid the original's writes, and a restore gave a 200.

**Cause.** A cluster takes a new label only when its servers have restarted.

**Fix.** [The two routers now repeat each other's uuids](../log-timelines.md#what-the-repository-alone-shows), and a replay that meets a repeat gets a 409. That holds once both have shipped a round. A copy's router that has no such memory takes a new label, as every router now does that takes over the log, and the original sets that aside.

**Test.** `LogBesideACopyTest.aRoundOfACopyWithTheClustersMemoryIsRefused` and `aRouterThatTakesOverTheLogWritesUnderANewLabelAndLosesNoMoment`. The simulator runs one cluster, so each plays one side.

**Cost.** A restore to a moment lists the log once more. Each failover of the log adds an empty file to `branches/`, and a row for each group to each server's notes.
