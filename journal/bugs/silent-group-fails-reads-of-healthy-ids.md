# A frozen group still failed a very large read

Status: fixed
Kind: crash or hang

**Found by** a tester of [the fix for dead groups](dead-group-fails-reads-of-healthy-ids.md).

**How it showed.** With a group's servers frozen, an `_mget` of 10,000 ids failed every one after about the 2,800th.

**Cause.** Each round of 400 waited for three timeouts again, and the read's 5 s ran out.

**Fix.** The first time that a member leaves an id unanswered, all its group's ids go to the back of the read. Waiting for every member to fail was not enough: groups with one silent member slowed each round too.

**Test.** The last row of `ReadsBesideADeadGroupTest` failed without it.

**Cost.** One pass over the read's ids for each such group.
