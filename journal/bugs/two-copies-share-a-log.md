# Two running copies of a cluster took each other's log

Status: fixed
Kind: wrong answer

**Found by** a review of the known limits of backups. A copy that was started from a cluster's disks, as for a drill, kept its repository.

**Cause.** Each passed for the other's past, and began a new branch whenever the other had.

**Fix.** The one that knows all of its branch [sets the other's aside](../log-timelines.md#two-running-copies). That one's log stops, and its health says why.

**Test.** In `LogBesideACopyTest`: `aCopyThatStartsBesideTheClusterDoesNotTakeItsLog` and `theCopyHasNoLogUntilTheOriginalHasStopped`. Each simulates one side.

**Cost.** Each round lists `branches/`.
