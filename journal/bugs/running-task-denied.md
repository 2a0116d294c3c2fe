# A running task is denied after a cut of the first server

Status: fixed
Kind: wrong answer

**Found by** a tester who checked a record of clients against the promises.

**How it showed.** After a 6 s cut of the first server healed, one router gave 53 404s for a task that was still writing. It showed twice. Two cuts of 4.5 s did not show it.

**Cause.** The board looked twice a second at whether its server was the root. One that was cut off got the map that replaced it and the map that brought it back together, so it still counted as settled, and lacked the tasks that began meanwhile.

**Fix.** The board follows every version of the map, and starts its wait again at one that it skipped or that names another root. It vouches for an absence only if it has a map that the router has just confirmed.
That replaces its timer and its rule for freezes.

**Cost.** A list of tasks, or a request for an unknown one, needs a confirmed map.

**Test.** `TaskBoardTest.aBoardThatWasReplacedUnawaresDeniesNoTask`, which failed as a known bug before.
