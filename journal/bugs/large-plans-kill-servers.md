# Four large searches at once ended every server

Status: fixed
Kind: crash or hang

**Found by** a tester of overload.

**How it showed.** Searches with 1,000 `terms` and 80 `top_hits` ran all servers out of memory.

**Cause.** The limit counted a plan's packed bytes. Decoded, it was twenty times that, on each search thread.

**Fix.** `ByteReader` tells a meter what decoded values take, as it makes them. `PlanReader` decodes a large plan alone, and charges it to the new heap share `LARGE_PLANS`. A router charges its request for the buffers in which it packs a plan, as they grow: four such searches once ended a router of 256 MiB.

**Test.** `SearchLimitsIT`, the search `repeated query`.

**Cost.** An addition for each value that is decoded. Such searches get a 400 or a 429. A query is still sent once for each `top_hits`.
