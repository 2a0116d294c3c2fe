# Cold small servers are slow

Status: open
Kind: other

**Found by** [the run for width](../the-run-for-width.md).

**Tried.** Six servers with 20,000 listings and five routers, all with heaps of 256 MiB, shared one busy core. Twenty clients made its first searches, for 20 s.

**Result.** In one run, all 216 were whole, and the slowest took 5.1 s. Nothing was changed, so a client with a shorter timeout would still meet it. No test shows it, since it takes cold processes that are short of CPU.
