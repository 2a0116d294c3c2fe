# Cold small servers are slow

Status: open
Kind: other

**Found by** [the run for width](../the-run-for-width.md).

**Tried.** Six servers with 20,000 listings and five routers, all with heaps of 256 MiB, shared one busy core. Twenty clients made its first searches, for 20 s.

**Result.** In one run, all 216 were whole, and the slowest took 5.1 s. Nothing was changed, so a client with a shorter timeout would still meet it.

**Cause.** Nothing [rehearses](../the-run-for-width.md#why-the-first-searches-timed-out) below 20,000 listings a server. Rehearsing always would keep the router of every small cluster yellow, and its cores busy, for up to 20 s after each start.

**Test.** `OperatorSignalsIT.smallServersAreWarmedUpToo` is expected to fail. It asserts the missing rehearsal, and not the slowness, which no test could time reliably.
