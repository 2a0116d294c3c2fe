# A failure on starved cores stalled a write for 9.5 s

Status: fixed
Kind: other

**Found by** [the run for rate](../the-run-for-rate.md), among others.

**Tried.** Six servers with 20,000 listings and five routers, all with heaps of 256 MiB, shared one busy core. One server was frozen under eight writers and 16 searchers.

**Result.** In one run, all 149 writes succeeded, and the slowest took 5.0 s, within the promised 8. All 363 searches were whole.

**How it showed.** In the simulator, a leader stuttered and then froze. Writes to its group got a 503 after 4 s, though two sound members were about to take over.

**Cause.** A router gave a silent leader the time of a usual failover. Its peers may add 6 s of patience, which [an earlier fix](k23-starved-servers-are-evicted.md) gave to every server that stutters.

**Fix.** A router already asks the other members once the leader has been silent for a second. If in-sync members on two machines answer, it now adds the longest patience too.
Waiting 10 s in all cases would have been simpler, but a group that is down would then hold each bulk for that long.

**Test.** `FailoverTest.writesOutlastThePatienceForAServerThatStuttersAndThenFreezes` failed without it. The test after it keeps the 4 s for a group that cannot go on.
On real processes and crowded cores, all 400 writes during four such freezes succeeded, with or without a frozen coordinator. The slowest of each took 7.2 to 7.5 s in three, and 8.3 s in one.

**Cost.** If no coordinator can evict the leader, the 503 comes after 10 s.

**Not shown.** The stall of 9.5 s never came again. Patience alone can take 7.5 s, so starved coordinators could still pass the bound. The loss of 20 servers at once was not tried.
