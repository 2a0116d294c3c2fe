# A frozen server made a cluster delete its own shipped rounds

Status: fixed
Kind: lost data

**Found by** a tester of backups.

**How it showed.** One server of three was frozen. The others shipped 500 writes, and were put back from old disks. After `accept-rollback` the only record of those writes was deleted. No release had this.

**Cause.** `253de182` deleted rounds as a copy's if one server had run on since before them, and every group had a new epoch in the first. Both were guesses. A frozen server runs on while the cluster writes without it, and its loss gives every group a new epoch. And it acted on them in a way that could not be undone.

**Fix.** No round is deleted. A copy's have [a label of their own](../log-timelines.md#two-running-copies), which is set aside only if all but one of each group's members have run on.

**Test.** `LogBesideACopyTest.aFrozenServerDoesNotMakeShippedRoundsPassForACopys`.
