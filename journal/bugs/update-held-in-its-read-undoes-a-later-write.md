# An update that was held up in its read undid a later write

Status: fixed
Kind: lost data

**Found by** a tester of the fixes.

**How it showed.** A router was cut off for a second, behind a proxy that hid closes. A client gave up an update with `retry_on_conflict`, and wrote a newer version through another router. When the cut healed, the update overwrote that.

**Cause.** An update reads first, and only stalled writes counted as [hold-ups](../held-up-writes.md).

**Fix.** So does a read by id that nobody has answered while its group's leader ignores pings. Time alone does not count, since reads are slow on busy clusters too.

**Test.** `ReachOfHoldupsTest.anUpdateWhoseReadWasCutOffUndoesNoLaterWrite`.

**Cost.** A ping of the leader for slow reads.
