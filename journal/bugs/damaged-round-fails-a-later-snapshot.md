# A damaged round failed the moments of a later snapshot

Status: fixed
Kind: other

**Found by** a review of the backup code. With a round from just before a snapshot damaged, every restore of it with `until` got a 500.

**Cause.** A replay begins a minute before its snapshot, to allow for clocks, and failed at any damage.

**Fix.** A damaged round from before the snapshot is left out. If it had a write that is needed, the marks show a gap.

**Test.** `ShippedLogTest.aDamagedRoundBeforeASnapshotFailsNoMomentAfterIt`.

**Cost.** That minute's rounds are read twice.
