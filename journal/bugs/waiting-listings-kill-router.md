# A hundred large listings ended a router while they waited for a turn at analysis

Status: fixed
Kind: crash or hang

**Found by** a tester of limits and access.

**How it showed.** 100 clients each wrote a listing of 1.9 MiB with 490,000 short strings. The router ran out of heap.

**Cause.** A listing was parsed before its analysis began, so each waiter held a tree of 30 MB, while its request was charged only for the body.

**Fix.** The listing is parsed within the budgeted work, and 16 times its size counts towards needing a turn. A waiter holds its bytes and, between two passes, its packed result.

**Test.** `SchemaHeapTest.listingsThatWaitForATurnHoldOnlyTheirBytes`, which ran out of heap without the fix.

**Cost.** Every listing of over 256 KiB takes a turn, of which a router has four by default. During a `_redefine`, a listing is parsed once more.
