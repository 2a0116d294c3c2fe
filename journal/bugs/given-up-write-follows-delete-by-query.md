# A given-up write of a new id outlived a later delete by query

Status: partly fixed
Kind: lost data

**Found by** a tester of the core.

**How it showed.** A write of a new id lay at a paused router, behind a proxy that hid its close. Its client then deleted that employer's listings by query. The listing appeared afterwards.

**Cause.** A delete by query stamps only the ids that it finds, and its barrier stops only the attempts that have been sent.

**Fix.** Each leader remembers when the last write by query was asked for, and refuses the [held-up](../held-up-writes.md) writes of earlier requests.

**Limit.** A new leader does not know of it, since a barrier [logs nothing](../stamps.md#barriers). If it assumed one, every write that waits out a frozen leader would get a 429. So the followers would have to learn of it. `HeldUpWritesTest.aNewLeaderKnowsOfAnEarlierWriteByQuery` is the `@KnownBug`.

**Test.** `HeldUpWritesTest.aNewIdGivesWayToALaterWriteByQueryIfItIsHeldUp`.

**Cost.** Those writes get a 429 even if the query would not have matched them.
