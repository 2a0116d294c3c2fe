# A load took every server far past its memory limit

Status: fixed
Kind: other promise

**Found by** a tester of storage.

**How it showed.** With a limit of 900 MiB, three servers held 1,402, 1,240 and 1,269 after a load and a search. Under a limit that Linux enforces, all would have been ended together.

**Cause.** Only bases asked for room. Deltas did not, nor did the postings that a first search gives them, nor the heap as it grew. And nothing refused a write, so the best outcome was that every index closed at once.

**Fix.** `MemoryGauge` sets what all indexes need against the room, and groups refuse growth as they do for a full disk. [The design](../short-memory.md) has the reasons.

**Test.** `MemoryGaugeTest`, `FullMemoryTest`, `ScarceMemoryTest.listingsThatAreOnlyInDeltasFillTheMemoryToo` and `SpareMemoryTest`.

**Cost.** The same limit holds fewer listings, since the heap's growth is set aside: up to 0.7 GiB on a small server. Heartbeats and roll calls have a new component at feature level 18.
