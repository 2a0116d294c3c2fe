# Small listings filled every disk

Status: fixed
Kind: crash or hang

**Found by** a tester of replication.

**How it showed.** 60 listings of 47 KiB, with 10,000 nested objects under 950 field names, filled 1 GiB at each fold.

**Cause.** A base gave every slot a place in every field: 9 bytes or more for numbers, 5 for text, 4 for vectors and 1 for keywords.

**Fix.** A field that at most one slot in 32 has is stored by rank (`SparseSlots`), among nested objects and in segments with over 64 fields. A limit for each listing would not do, since one listing can bring the fields and others the objects.

**Test.** `SparseFieldsTest`.

**Cost.** The search index has a new format. A sparse field has no bins or boxes, so filters and sorts on it look each match up. A fold's time still grows with slots times fields.
