# A write that is delayed on its way can follow a newer one

Status: partly fixed
Kind: lost data

**Found by** reading the fix for [writes that outlive their clients](write-outlives-its-client.md).

**How it shows.** A client gives up on a write, and writes the same id through another router. If the first router's last attempt is still on its way, for at most 2 s,
it is applied afterwards. So is a request that a proxy or the network delayed before any router read it.

**Cause.** Without a version, a late write looks like a new one.

**Fix.** A leader declines an attempt that a delete has overtaken, so within the cluster no deleted listing comes back. Doing the same for every write was not tried: it would
keep each id that is written for 2 s, and a bulk with one busy id in it might never be admitted. For a request that is delayed before it reaches a router, no fix is possible.
External versions or `if_seq_no` avoid both.

**Test.** `GivenUpWritesTest.anAttemptOnItsWayDoesNotUndoAnEditThroughAnotherRouter`, marked as a known bug.
