# Many large updates at once stalled a router

Status: fixed
Kind: crash or hang

**Found by** a tester of limits and recovery.

**How it showed.** 64 clients each sent an update of 1.9 MiB. All got 503s, as did writes to another index, while the router collected garbage.

**Cause.** The fix for [waiting listings](waiting-listings-kill-router.md) missed updates, whose bodies and stored listings were parsed with no turn.

**Fix.** They take the same turns.

**Test.** `PendingActionTest.largeUpdatesTakeTurnsToParseTheirListings`, which ran out of heap without the fix.

**Cost.** An update waits for a turn if it and its listing have over 256 KiB.

**Rerun.** Beside a full test run, the tester's script passed, but 55 of its 128 updates and 2 of 14 small writes still got a 503. That was not traced.
