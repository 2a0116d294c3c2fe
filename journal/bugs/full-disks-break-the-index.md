# Disks that filled during a load ended searches

Status: fixed
Kind: other

**Found by** a tester of disk faults.

**How it showed.** Other files filled each disk during a fold. Every search was partial until there was room.

**Cause.** A failed fold failed the whole index, and the third failure deleted its sound files. A fold that did wait for room could keep the indexer spinning, if the deltas had also filled their part of the heap.

**Fix.** A fold that lacks room leaves its sources as they are, and is tried later. Deltas are folded alone if there is no room to take bases too. Meanwhile a shelf keeps up to four sealed deltas, in up to 1.5 times their part of the heap.

**Limit.** Past that the index is opened again, without deleting its files. Writes are refused long before.

**Test.** `ShelfTest.deltasStaySearchableUntilThereIsRoomToFoldThem`.
