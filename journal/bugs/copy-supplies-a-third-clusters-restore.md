# A copy of a cluster that shares its repository can supply a third cluster's restore

Status: partly fixed
Kind: wrong answer

**Found by** a review of the manual and the journal.

**How it shows.** A copy is started from a cluster's disks, with the same repository. A third cluster restores to a moment at which both ran. If the original has shipped nothing for 90 s, because it is cut off from the repository or never returns, the restore gives the copy's history with a 200.

**Cause.** In the repository, a copy looks the same as a restart until the original ships again. So the restore [waits for 90 s](../log-timelines.md), and then takes the copy for the original.

**Fix.** A restart keeps the coordinators' addresses, and a copy elsewhere usually has others. So each label now has an empty file with a hash of them.
Another cluster's replay that would pass to other addresses gets a 409. The existing `include_given_up` says that the copy took the cluster's place. 0.3.0 ignores the file.

**What is left.** A copy that keeps the coordinators' names, in a network of its own, writes the same bytes as its original would after a crash. The original writes none. So whatever refuses the one refuses every restore across a restart.

| Other options | Why not |
|---|---|
| Record IP addresses, or the servers' machines | In containers both change at a restart, so an ordinary recovery would be refused. |
| An option that starts a cluster as a copy | Whoever remembers it could as well give the copy its own repository. |

**Test.** `LogBesideACopyTest.itIsRefusedALogFromOtherCoordinatorsUnlessItAsks`. Beside it, `itIsNotGivenTheCopysHistoryWhileTheOriginalCannotShip` has the same addresses, and is expected to fail.

**Cost.** One more empty file for each label. After a move to a standby site, a third cluster needs the option to restore from an earlier snapshot.
