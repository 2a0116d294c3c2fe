# Empty sub-facets ended a router

Status: fixed
Kind: crash or hang

**Found by** a tester of overload.

**How it showed.** Two levels of `terms` over 50 `terms` on an absent field ran a router out of memory.

**Cause.** The router charged twice the packed answer, but an empty result of 4 bytes became over 100.

**Fix.** Aggregations are charged to the request as they are unpacked, through the meter of `ByteReader`. Empty `terms` share one object.

**Test.** `SearchLimitsIT`, the search `empty facets`.

**Cost.** An answer whose objects do not fit gets a 413 or a 429.
