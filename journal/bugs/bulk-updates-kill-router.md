# Small bulks of updates ran a router out of heap

Status: fixed
Kind: crash or hang

**Found by** a tester of the clients.

**How it showed.** Twelve clients with bulks of 500 updates to listings of 400 kB ended the router. So did one bulk of 25,000 noops with `_source=true`.

**Cause.** An update was taken for 8 kB whatever its listing. The listings were charged only while being read, and those that the response shows not at all.

**Fix.** `Bases` takes about 4 MiB of listings at a time, and charges them until they are written. Shown listings stay charged, up to 64 MiB. Updates that do not fit get a 429 each.

**Test.** `BulkCostsTest`.

**Cost.** Bulks of updates to large listings take more rounds, and the first read of each may be dropped in part.
