# A router's wrong clock dated a new index

Status: fixed
Kind: other promise

**Found by** a tester of backups. A router's clock is 30 s slow. An index is deleted, and the next write creates it again. A restore to 3 s before the deletion was refused, because "another index had its name".

**Cause.** A restore compares its moment with the new index's creation time, which came from the router's own clock.

**Fix.** It comes from the [agreed clock](moments-go-by-the-leaders-clocks.md), as the log's times do. While no repository takes a log, that is still the router's own.

**Test.** `WrongClocksTest.theRoutersWrongClocksDoNotMoveTheCreationOfAnIndex`.

**Cost.** None.
