# One search ran its router out of memory

Status: fixed
Kind: crash or hang

**Found by** an independent check on real processes.

**How it showed.** A `post_filter` of 10,000 ids with 3,000 collapsed hits ended the router. So did 30 `top_hits` under a `hybrid` that was 100,000 deep.

**Cause.** A plan shares a node among its uses in memory, but writes it out for each. Only the request's size was limited.

**Fix.** `PlanCodec` stops at 16 MiB with a 400. That leaves room for the longest body with ten lists of `inner_hits`.

**Test.** `HybridIT.aQueryThatIsRepeatedPastTheLimitIsRefused`.

## Ten just under the limit

Ten searches of 15 MB at once all got a 503. Frames were cut only by their number of plans, so they made a message past the network's 128 MiB, or more than the 32 MiB that a server queues.
A frame now ends at 8 MiB, and the next waits until most servers have answered that much. A waiting plan of over 64 KiB counts against the router's memory, so too many get a 429.

Large plans from several routers at once could still fill the servers' queues. Their refusals were taken for an outage, so the answers were partial. A refusal now says when a full queue is its cause, and a frame that met one and lacks shares gets a 429.
A large frame is not offered to covers first, since each would be sent a copy. The test is `LargePlansTest`.
