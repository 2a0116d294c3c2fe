# Writes to one busy id get 429s on starved cores

Status: open
Kind: other

**Found by** [runs on 288 servers](../busy-ids.md).

**Tried.** Six servers with 20,000 listings and five routers, all with heaps of 256 MiB, shared one busy core. For 20 s, 24 clients wrote one id through three routers, and six more sent bulks that had it.

**Result.** In one run, 91 of 173 single writes got a 429, and so did items in 19 of 39 bulks. The slowest took 7.1 s. No outcome was unknown, and nobody was evicted.

It was run again after [racing writes got back their 0.25 s](../held-up-writes.md), with other tests on the same cores. Each figure is from one run, and the other load differed.

| Single writes with a 429 | After that change | On `2e4dda70` |
|---|---|---|
| One core, 40 s | 108 of 170, and two got a 503 | 157 of 297 |
| Four cores, 20 s | 88 of 964 | 24 of 1,648 |

**Cause.** The writes were [late](../../docs/replication.md#late-writes): a request that came over 0.25 s after them had written the id, or 10 ms if their router had stalled. That refusal keeps a write from undoing a later one. A starved router cannot tell a client that waits from one whose close a proxy hides.

**Fix.** None. A wider tolerance would let given-up writes undo later ones. Acknowledging a late write without applying it would leave it no version.

**Test.** `BusyIdTest.aWriteThatIsOnlySlowIsAcknowledgedThoughAnotherOvertakesIt` is the `@KnownBug`.
