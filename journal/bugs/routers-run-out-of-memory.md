# Routers ran out of memory in an overload

Status: partly fixed
Kind: crash or hang

**Found by** [a run on 288 servers](../two-hundred-and-eighty-eight-servers-again.md).

**How it showed.** Within two minutes of the first overload of searches, 19 of 50 routers with heaps of 2 GiB ended with `OutOfMemoryError`. The first two had used little CPU, so they were probably not relays.

**Likely cause.** There is no heap dump, so this is from reading. A router whose root or relays fail it asks the servers itself. It has none of their glossaries, so every reply brought a whole one, about 350 kB for 20,000 employers,
until the first had come back. Each made a copy of its own, and no budget counted either. For 288 servers and eight frames, that is about 2 GB.

Each of a relay's duties also kept its own glossary, and its own copy of every server's. One unanswered request kept all the replies of its frame for 30 s.

**Fix.** A reply brings the values that it uses, and 4 KiB more. Requests that were out together share one copy. A relay's duties share their glossaries, and a merged frame drops its replies.
With 12 servers, 9 routers and 20,000 facet values, a router's live heap fell from 82 to 88 MB, to 50 to 64 with instalments alone, and to 41 to 47 with all of it. No small run ran out of memory, and the fix has not been run on machines.

**Left open.** Copies have no budget: up to two of 1.5 MB for each server and lane. Nor have the replies that wait for a loop, or all connections' unsent bytes together. The next large run should have `-XX:+HeapDumpOnOutOfMemoryError`.

**Test.** `PackedAnswersTest.aNewAskerGetsWhatItNeedsAtOnceAndALargeGlossaryInInstalments`, and `FanOutMemoryTest`.
