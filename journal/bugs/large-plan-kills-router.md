# One search ran its router out of memory

Status: fixed
Kind: crash or hang

**Found by** an independent check on real processes.

**How it showed.** A `post_filter` of 10,000 ids with 3,000 collapsed hits ended the router. So did 30 `top_hits` under a `hybrid` that was 100,000 deep.

**Cause.** A plan shares a node among its uses in memory, but writes it out for each. Only the request's size was limited.

**Fix.** `PlanCodec` stops at 16 MiB with a 400. That leaves room for the longest body with ten lists of `inner_hits`.

**Test.** `HybridIT.aQueryThatIsRepeatedPastTheLimitIsRefused`.
