# A reindex that was reported lost went on writing

Status: fixed
Kind: lost data

**Found by** a tester of indexes and aliases.

**How it showed.** A router was paused for over 30 s, and its copy was shown as lost. The operator copied again and resumed writes. The router woke, and wrote the
sources that it had read, over later edits and deletes.

**Cause.** A task asked only between batches whether it might go on, its next report renewed a lease that had run out, and the board took it back.

**Fix.** A lease ends for good after 20 s without a report, for tasks that are waited for too. It is the permit of each write, so the last attempt has expired
8 s before the board gives the task up. The board never shows a task as running once it has shown it as lost.

**Test.** `TaskBoardTest.aTaskThatWasNotHeardForTooLongStaysStoppedWhenItIsHeardAgain` and `aTaskThatWasShownAsLostIsNeverShownAsRunning`.

**Cost.** A write by query that is waited for also stops after 20 s without the board.

**A second way.** If the board's server was replaced while the task's router was paused, the new board denied the task after 4 s, when its lease could have 16 s left.
A new board now vouches for an absence only after 24 s. `TaskBoardTest.aNewBoardDeniesNoTaskThatMayStillWrite` failed before. A shorter lease was rejected, since a
shorter pause would then end a long copy. The cost is that listing the tasks, or asking for an unknown one, waits up to 24 s after a start or a change of the first live server.
