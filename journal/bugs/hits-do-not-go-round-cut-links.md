# Only counts went round cut links

Status: fixed
Kind: other promise

**Found by** a tester.

**How it showed.** A router's links to all three members of a group were cut, and a fourth server reached them. Counts were complete. Pages took 4 s, lacked hits and named three servers.

**Cause.** Only the fan-out looked for a detour. `ReadSender` always used a member's own address.

**Fix.** It uses `Detours` too, for hits, gets and the reads of updates. A reply by a detour says nothing of the direct link.

**Test.** `TroubledReadsTest.readsGoRoundCutLinksToAWholeGroup`.

**Cost.** While a member is down, a router that reads from it sends up to 16 small probes a second.
