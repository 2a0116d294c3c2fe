# One listing with long object names ended a router

Status: fixed
Kind: crash or hang

**Found by** a tester of limits and access.

**How it showed.** A listing of 669 KiB had 950 new fields inside 15 objects, whose names had 45,000 characters each. The router ran out of heap.

**Cause.** Each field keeps its whole path, and the size of the mappings was checked only after all the paths had been made.

**Fix.** A new field's full name may have 1,000 characters. Stored definitions are not checked, and a restore is held only to 16 Mi characters of full names in all.

**Tests.** `SchemaHeapTest.newFieldsUnderLongNamesAreRefused`, which ran out of heap without the fix, and `aLongNameThatAnEarlierReleaseStoredIsRestoredAndWritten`.

**Cost.** A stored field with a longer name is still written and searched, but a `_redefine` cannot name it, and an object with such a name gains no fields.
