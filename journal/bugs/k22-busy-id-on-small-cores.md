# Writes to one busy id get 429s on starved cores

Status: open
Kind: other

**Found by** [runs on 288 servers](../busy-ids.md).

**Tried.** Six servers with 20,000 listings and five routers, all with heaps of 256 MiB, shared one busy core. For 20 s, 24 clients wrote one id through three routers, and six more sent bulks that had it.

**Result.** In one run, 91 of 173 single writes got a 429, and so did items in 19 of 39 bulks. The slowest took 7.1 s. No outcome was unknown, and nobody was evicted.

**Cause.** The single writes were [late](../../docs/replication.md#late-writes): a request that came over 75 ms after them had written the id. That refusal keeps a write from undoing a later one.

**Fix.** None was tried. No test reproduces it.
