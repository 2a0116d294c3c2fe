# An earlier reindex stopped a later one

Status: fixed
Kind: other promise

**Found by** running two slow reindexes into one destination, on real processes. It was never released.

**How it showed.** The second met conflicts for the ids that the first had copied since the second began, and ended. The first one's copies stayed, though it was the earlier request.

**Cause.** [A copy gave way](given-up-reindex-overwrites-later-writes.md) to whatever was logged after its task's start, whenever that had been asked for.

**Fix.** It does not if the id's stamps prove that every request came earlier. One router's clock proves that exactly. Between routers, the group's clock does, less the drift.
After a change of the group's epoch that clock may have lost time, so two routers' tasks still meet a conflict then.

**Test.** `LateTasksTest.norAreThoseThatAnEarlierOneMakesMeanwhile` failed before.
