# A rebuild of many indexes with large listings ran a server out of heap

Status: fixed
Kind: crash or hang

**Found by** a search for what else grows on the heap, after [deltas](deltas-weighed-too-light.md) were weighed rightly.

**How it showed.** 48 indexes each had four listings of 100,000 distinct words. They loaded well, but a server that had lost its search index died as it rebuilt.

**Cause.** Each index has its own thread, and each began on a listing at the same moment. Such a listing takes over 20 MB to analyse and add, and the deltas' share is checked only afterwards.

**Fix.** Listings of over 16 KiB take turns by size, in `Intake`. A shelf that has sealed a delta for lack of room waits for its fold before it gives up its turn.

**Test.** `SmallHeapTest.manyIndexesOfLargeListingsAreRebuiltAtOnce`.

**Cost.** A listing of over 16 KiB can wait for another index's larger ones, and for their folds. Smaller listings never do.
