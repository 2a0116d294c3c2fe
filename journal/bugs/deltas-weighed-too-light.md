# Optional fields ran servers out of heap

Status: fixed
Kind: crash or hang

**Found by** a tester of crashes.

**How it showed.** About 50 small indexes with 490 optional fields each, 7 MB in all, ended the servers at every start. So did ten listings of 10,000 nested objects that each had one of 900 fields.

**Cause.** Each field of a delta had arrays with a cell for every slot, whether or not the slot had the field. A delta's weight left those out, with each field's own objects and the unused room in all arrays.
So the deltas' share of the heap never seemed full, and nothing was folded.

**Fix.** A field keeps cells only for the slots that have it, which `Holders` ranks. A delta has two weights: what its listings need, which says when it is full, and the real lengths of its arrays
with a fixed cost for each field, which counts against the share.

**Tests.** `SmallHeapTest.manyIndexesHaveManyFieldsThatFewListingsUse` and `nestedObjectsEachHaveOneOfManyFields`, which run out of heap without the fix, and `HoldersTest`.

**Cost.** Reading an optional field of a delta takes a bit count. Deltas fold sooner when many indexes are written. No format changed.
