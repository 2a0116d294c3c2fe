# A given-up write of a new id outlived a later delete by query

Status: fixed
Kind: lost data

**Found by** a tester of the core.

**How it showed.** A write of a new id lay at a paused router, behind a proxy that hid its close. Its client then deleted that employer's listings by query. The listing appeared afterwards.

**Cause.** A delete by query stamps only the ids that it finds, and its barrier stops only the attempts that have been sent.

**Fix.** Each leader remembers the deletes by query, and refuses the [held-up](../held-up-writes.md) writes of earlier requests [that they match](unrelated-query-refuses-new-listings.md).
Followers learn the date of each index's last one with the delete's roll call, and joiners with their first entries. So a new leader knows it too.

**Second fix.** A write that was only slow still outlived the delete. So did any write if all members restarted, since a barrier [logs nothing](../stamps.md#barriers).
Now [every write gives way](../order-of-arrival.md), and a leader that no member has told of past deletes assumes one just before its server started.

**Test.** In `HeldUpWritesTest`: `aNewIdGivesWayToALaterWriteByQuery`, `andOneWhoseMembersAllRestartedAtOnce`, `aNewLeaderKnowsOfAnEarlierDeleteByQuery` and `soDoesOneThatHasJoinedSince`.

**Cost.** A new leader refuses those writes even if the query would not have matched them. Writes that span a restart of all members get a 429.
