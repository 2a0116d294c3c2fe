# Tasks' descriptions ended one server after another

Status: fixed
Kind: crash or hang

**Found by** a tester of limits and access.

**How it showed.** After 246 reindexes that each named 4,000 patterns, the first server ran out of heap, and then the next.

**Cause.** A description held the whole list, and the board keeps 1,000 tasks by count.

**Fix.** A description is cut to 1,000 characters.

**Test.** `TaskBoardTest.aTasksDescriptionIsKeptShort`.

**Cost.** None.
