# Routers ran out of memory in an overload

Status: partly fixed
Kind: crash or hang

**Found by** [a run on 288 servers](../two-hundred-and-eighty-eight-servers-again.md).

**How it showed.** Within two minutes of the first overload of searches, 19 of 50 routers with heaps of 2 GiB ended with `OutOfMemoryError`. The first two had used little CPU, so they were probably not relays.

**Likely cause.** There is no heap dump, so this is from reading. A router whose root or relays fail it asks the servers itself. It has none of their glossaries, so every reply brought a whole one, about 350 kB for 20,000 employers,
until the first had come back. Each made a copy of its own, and no budget counted either. For 288 servers and eight frames, that is about 2 GB.

**Fix.** A reply brings the values that it uses, and 4 KiB more. Requests that were out together share one copy. It has not been run on machines.

**Test.** `PackedAnswersTest.aNewAskerGetsWhatItNeedsAtOnceAndALargeGlossaryInInstalments`.
