# A failure on starved cores stalled a write for 9.5 s

Status: open
Kind: other

**Found by** [the run for rate](../the-run-for-rate.md), among others.

**Tried.** Six servers with 20,000 listings and five routers, all with heaps of 256 MiB, shared one busy core. One server was frozen under eight writers and 16 searchers.

**Result.** In one run, all 149 writes succeeded, and the slowest took 5.0 s, within the promised 8. All 363 searches were whole.

**Left.** Patience alone can take 7.5 s, so a slow eviction after that could still pass the bound. The loss of 20 servers at once was not tried.
If the frozen server leads the group, a router can refuse a write with a 503 after 4 s, before that patience ends. `FailoverTest.aWriteOutlastsThePatienceForALeaderThatStuttersAndThenFreezes` is the `@KnownBug`.
