# A given-up write of a new id outlived a later delete by query

Status: partly fixed
Kind: lost data

**Found by** a tester of the core.

**How it showed.** A write of a new id lay at a paused router, behind a proxy that hid its close. Its client then deleted that employer's listings by query. The listing appeared afterwards.

**Cause.** A delete by query stamps only the ids that it finds, and its barrier stops only the attempts that have been sent.

**Fix.** Each leader remembers the deletes by query, and refuses the [held-up](../held-up-writes.md) writes of earlier requests [that they match](unrelated-query-refuses-new-listings.md).
Followers learn the date of each index's last one with the delete's roll call, and joiners with their first entries. So a new leader knows it too.

**Limit.** A barrier [logs nothing](../stamps.md#barriers), so the date is lost if all of a group's members restart at once while the router stays frozen. Assuming a delete after each start would refuse the writes that wait for that start. `HeldUpWritesTest.andOneWhoseMembersAllRestartedAtOnce` is the `@KnownBug`.

**Test.** In `HeldUpWritesTest`: `aNewIdGivesWayToALaterWriteByQueryIfItIsHeldUp`, `aNewLeaderKnowsOfAnEarlierDeleteByQuery` and `soDoesOneThatHasJoinedSince`.

**Cost.** A new leader refuses those writes even if the query would not have matched them.
