# Large examples for `more_like_this` ended a router

Status: fixed
Kind: crash or hang

**Found by** a tester of ranking.

**How it showed.** Fifty examples of 2 MB ran a router out of memory.

**Cause.** Every string of every example was kept until all were read, whatever `fields` said.

**Fix.** Examples are read one at a time, and only the distinct terms of the named fields are kept. They count in the query's budget, so few threads hold many at once. Work that has a turn for large analysis no longer waits for a second one.

**Test.** `SearchLimitsIT`, the search `large examples`.

**Cost.** One `more_like_this` is limited to 32 MiB of distinct terms.
