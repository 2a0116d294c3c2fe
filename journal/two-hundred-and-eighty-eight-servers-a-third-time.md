# 288 servers, a third time

**The questions, written before the run.** [The last run](two-hundred-and-eighty-eight-servers-again.md) crawled in its first load, shed searches on half-idle machines, and lost routers to memory. Each has a fix that works in the simulator,
which was wrong by a factor of three last time. Before the long run for rate:

1. Does a first load with 600 bulks in flight now go at nearly hashing's 49,000 a second?
2. On uneven machines, where does a search's time go, and what limits the rate: servers, relays, roots or the fetching of hits?

One machine has neither the width nor the unevenness. This run has the same 288 servers of one core, only 30,000 listings each, and clients on machines of their own.
Beforehand, 12 servers and 6 routers on a crowded machine loaded 120,000 listings with 48 bulks in flight, and answered 2,000 searches a second with none wrong.
