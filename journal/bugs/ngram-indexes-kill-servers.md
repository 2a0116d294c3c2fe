# One small listing in each of many n-gram indexes ended the servers at every start

Status: fixed
Kind: crash or hang

**Found by** a tester of limits and access.

**How it showed.** 63 indexes with n-grams of 3 to 20 each took one listing of 4,000 characters. After a clean stop, the servers ran out of heap at every start.

**Cause.** [Turns at indexing](indexes-analyse-large-listings-at-once.md) went by the size of the source, and a listing of up to 16 KiB needed none. N-grams make a thousand times
as much of it. At a start, every index's thread reads its unfolded listings at the same moment.

**Fix.** An analysis may count 16 times the size that its turn was taken for. Past that it is dropped and begun again alone, and it keeps that turn until the deltas are within their room.

**Test.** `SmallHeapTest.manyIndexesOfSmallListingsWithManyGramsAreRebuiltAtOnce`, which ran out of heap without the fix.

**Cost.** A server indexes such listings one at a time, for all its indexes, and repeats the first part of each one's analysis. Ordinary listings of up to 16 KiB wait for nothing.
