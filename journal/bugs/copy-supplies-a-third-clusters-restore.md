# A copy of a cluster that shares its repository can supply a third cluster's restore

Status: open
Kind: wrong answer

**Found by** a review of the manual and the journal.

**How it shows.** A copy is started from a cluster's disks, with the same repository. A third cluster restores to a moment at which both ran. If the original has shipped nothing for 90 s, because it is cut off from the repository or never returns, the restore gives the copy's history with a 200.

**Suspected cause.** In the repository, a copy looks the same as a restart until the original ships again. So the restore [waits for 90 s](../log-timelines.md), and then takes the copy for the original. Only the operator knows which cluster is the real one.

**Test.** `LogBesideACopyTest.itIsNotGivenTheCopysHistoryWhileTheOriginalCannotShip` is expected to fail.
