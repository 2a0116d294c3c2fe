# A dead group failed the reads of other groups' ids

Status: fixed
Kind: crash or hang

**Found by** a tester of the core.

**How it showed.** With one group down, an `_mget` failed every id after the 400th, and a bulk of updates refused 112 of each 512. Single gets of those ids worked.

**Cause.** A large read asks for 400 ids at a time, or as many as it has room for. It waited for all of them before it asked for more, so one unanswered id kept the rest unasked until the deadline.

**Fix.** An id that every member has refused or left unanswered goes to the back of its read's queue. Merely not counting it would have let replies exceed the room that the read has reserved.

**Test.** `ReadsBesideADeadGroupTest` failed without it.

**Cost.** None. A bulk of updates still waits 5 s for each 512 that include an id of the dead group.
