# Routers ran out of memory in an overload

Status: fixed
Kind: crash or hang

**Found by** [a run on 288 servers](../two-hundred-and-eighty-eight-servers-again.md).

**How it showed.** Within two minutes of the first overload of searches, 19 of 50 routers with heaps of 2 GiB ended with `OutOfMemoryError`. The first two had used little CPU, so they were probably not relays.

**Likely cause.** There is no heap dump, so this is from reading. A router whose root or relays fail it asks the servers itself. It has none of their glossaries, so every reply brought a whole one, about 350 kB for 20,000 employers,
until the first had come back. Each made a copy of its own, and no budget counted either. For 288 servers and eight frames, that is about 2 GB.

Each of a relay's duties also kept its own glossary, and its own copy of every server's. One unanswered request kept all the replies of its frame for 30 s.

**Fix.** A reply brings the values that it uses, and 4 KiB more. Requests that were out together share one copy. A relay's duties share their glossaries, and a merged frame drops its replies.
With 12 servers, 9 routers and 20,000 facet values, a router's live heap fell from 82 to 88 MB, to 50 to 64 with instalments alone, and to 41 to 47 with all of it. No small run ran out of memory, and the fix has not been run on machines.

That left up to two copies of 1.5 MB for each server and lane. A copy is now only a cache: a peer that a router has no room for sends the values that each reply uses, and nothing is kept.
Each of a router's four merging loops has a fortieth of the heap for copies, and a sixteenth for replies that wait for it. All connections share one limit of 128 MiB unsent, where each had that much.

Doing without copies would have been simpler. By arithmetic it doubles what a root receives, since few of 20,000 employers repeat within a frame.

The failure itself was never reproduced, so the cause is still not proved.

**Test.** `PackedAnswersTest.aNewAskerGetsWhatItNeedsAtOnceAndALargeGlossaryInInstalments`, `FanOutMemoryTest`, and `NettyNetworkTest.peersThatStopReadingShareOneLimitAndCostTheOthersNothing`.
