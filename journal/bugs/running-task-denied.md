# A running task is denied after a cut of the first server

Status: open
Kind: wrong answer

**Found by** a tester who checked a record of clients against the promises.

**How it shows.** After a 6 s cut of the first server healed, one router gave 53 404s for a task that was still writing. It showed twice. Two cuts of 4.5 s did not show it.

**Cause.** It is inferred, not shown. The server never saw that it was replaced as the root, so its board still counts as settled, and lacks the tasks that began meanwhile.

**Fixes left to try.** Start the board's wait again whenever the map shows that its server was down, and let it vouch only while its server holds a lease. Neither was tried.

**Test.** `TaskBoardTest.aBoardThatWasReplacedUnawaresDeniesNoTask`, marked as a known bug. It shows the inferred cause.
