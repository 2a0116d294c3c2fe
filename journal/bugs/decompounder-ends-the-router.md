# One listing ended a router in `dictionary_decompounder`

Status: fixed
Kind: crash or hang

**Found by** a tester of assumptions about libraries.

**How it showed.** A word of 21,000 letters with parts everywhere ran a router out of memory.

**Cause.** Lucene's filter holds all of a word's parts before it gives the first. Only the search for them was counted.

**Fix.** `Decompounder` charges the budget for the most parts that it holds at once, as it finds them.

**Test.** `ListingLimitsIT`, the filter `dictionary_decompounder`.

**Cost.** None for words of up to 64 parts.
