# Searches at the limits ended a router with a small heap

Status: fixed
Kind: crash

**Found by** the test of limits.

**How it showed.** A router with 256 MiB, an eighth of the default, ran out of memory at a hard search, but only after the hard listings.

**Cause.** A heap dump had 233 MiB, most of which no budget counted:

| MiB | What |
|--:|---|
| 69 | Token filters' buffers, grown for long words. Lucene kept them for each analyzer and thread. |
| 57 | Three searches that were being parsed again with fewer buckets. The slow log's entry kept the first parse. |
| 55 | The labels of date ranges, at 360 bytes for 13 of the request |

**Fix.** A defined analyzer keeps its token streams only until the next collection. The entry keeps only whether the search is costly. A label is made when it is written.
An earlier attempt, charging the buffers that pack a plan, did not help.

**Test.** `ChainTest` fails without the first fix. The test of limits is now four subclasses of `AtTheLimits`, which run side by side. `ListingLimitsIT` still ends with the search that failed.
The other searches no longer follow the listings, so each class weighs the router's heap at its end, and allows 64 MiB.

**Cost.** Each thread builds its token streams again after a collection. A range under another aggregation prints its bounds for each parent bucket. Neither was measured.
