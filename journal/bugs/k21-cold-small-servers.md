# Cold small servers are slow

Status: fixed
Kind: other

**Found by** [the run for width](../the-run-for-width.md).

**Tried.** Six servers with 20,000 listings and five routers, all with heaps of 256 MiB, shared one busy core. Twenty clients made its first searches, for 20 s.

**Result.** In one run, all 216 were whole, and the slowest took 5.1 s. Nothing was changed, so a client with a shorter timeout would still meet it.

**Cause.** Nothing [rehearsed](../the-run-for-width.md#why-the-first-searches-timed-out) below 20,000 listings a server. Rehearsing always would keep the router of every small cluster yellow, and its cores busy, for up to 20 s after each start.

**Fix.** From 500 listings a server, a router sends 500 searches through the cluster, for at most 5 s. That loads the code and has it compiled once.
Four servers of 10,000 listings were restarted on five shared cores, and 20 clients sent 200 searches at green. In two runs each, the slowest took 602 and 592 ms without it, and 101 and 115 ms with it. Green came 2 s later in the closest pair, and 10 s in the other.

**Test.** `OperatorSignalsIT.smallServersAreWarmedUpToo` asserts the rehearsal, and not the slowness, which no test could time reliably.
