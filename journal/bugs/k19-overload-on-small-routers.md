# Routers that ran out of memory on 288 servers: not repeated on one machine

Status: not shown
Kind: other

**Found by** [a run on 288 servers](routers-run-out-of-memory.md), whose likely cause is fixed.

**Tried.** Six servers with 20,000 listings and five routers, all with heaps of 256 MiB, shared one busy core. For 25 s, 600 clients asked for a facet of 20,000 values through relays, and two routers were frozen meanwhile.

**Result.** In one run, all 2,566 searches were whole, and no node ran out of memory. That is far too small to prove the cause.

**Verdict.** Nothing is known to be left, so this is no open bug. `FanOutMemoryTest` holds the suspected uses of memory to their bounds: glossaries sent again, their copies, and replies that are kept or pile up.
Only another overload on hundreds of servers can prove that those were the cause.
