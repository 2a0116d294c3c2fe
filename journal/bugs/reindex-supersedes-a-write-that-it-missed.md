# A reindex's copy superseded the write that it had missed

Status: fixed
Kind: lost data

**Found by** a tester of [the order of arrival](../order-of-arrival.md), before its release.

**How it showed.** A write to an alias lay in its router during a reindex and a swap. It followed the alias, and got a noop. Both indexes kept the old version.

**Cause.** The copy has no condition, so it counted as plain. But it depends on the stored listing of its source.

**Fix.** The writes of a task supersede nothing, so the late write gets a 429.

**Test.** `SupersededWritesTest.aReindexsCopySupersedesNothing`.

**Cost.** None.
