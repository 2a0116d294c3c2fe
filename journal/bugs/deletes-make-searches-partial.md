# Writes that outran the indexes made searches partial

Status: fixed
Kind: other

**Found by** a tester of the index.

**How it showed.** 3,000 large listings were deleted while the indexes were busy. For 3 s, counts of other listings were partial.

**Cause.** When an index's backlog was full, it dropped the change and read the group again from the store, refusing searches meanwhile. All members get the same changes, so all did that together.

**Fix.** A group that searches need is never reset for room. Its member stops applying entries once the backlog is half full, so the writes wait. A group with nothing unreleased may still apply one batch.
The leader does not take that wait for a stall, since the member watches its own index. An export waits for it too. Joiners and editions that are being built are still reset.

Queuing deletes without their old sources would have mended only this case, and not large edits.

**Test.** `ServerIndexTest.aGroupThatIsSearchedStaysReadyWhenTheBacklogIsFull` and `TrailingIndexesTest.aMemberWhoseIndexHasNoRoomAppliesNoMoreAndIsNotEvicted`, which fail without the fix.

**Cost.** Writes wait for the index from 24 MiB on, however quick it is. Entries that wait stay on the heap, within the routers' windows for unacknowledged writes.

One run on heavily overloaded cores still had 7 partial counts in 1,651, and another had none. Searches that meet lagging indexes [now get a 429](split-makes-searches-partial.md#when-all-members-lag).
