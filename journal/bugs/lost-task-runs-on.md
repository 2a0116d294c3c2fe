# A reindex that was reported lost went on writing

Status: partly fixed
Kind: lost data

**Found by** a tester of indexes and aliases.

**How it showed.** A router was paused for over 30 s, and its copy was shown as lost. The operator copied again and resumed writes. The router woke, and wrote the
sources that it had read, over later edits and deletes.

**Cause.** A task asked only between batches whether it might go on, its next report renewed a lease that had run out, and the board took it back.

**Fix.** A lease ends for good after 20 s without a report, for tasks that are waited for too. It is the permit of each write, so the last attempt has expired
8 s before the board gives the task up. The board never shows a task as running once it has shown it as lost.

**Test.** `TaskBoardTest.aTaskThatWasNotHeardForTooLongStaysStoppedWhenItIsHeardAgain` and `aTaskThatWasShownAsLostIsNeverShownAsRunning`.

**Cost.** A write by query that is waited for also stops after 20 s without the board.

**Not covered.** If the board's server is replaced while the task's router is paused, the new board has no such task after 4 s, and the lease may have 16 s left.
That is a 404, not a report that the task has ended. `TaskBoardTest.aNewBoardDeniesNoTaskThatMayStillWrite` shows it.
