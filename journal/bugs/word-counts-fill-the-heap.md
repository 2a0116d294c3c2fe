# Many distinct words ran servers out of heap, at every start too

Status: fixed
Kind: crash or hang

**Found by** a tester of crashes. Twelve loads at once were a known cause before that.

**How it showed.** About 20,000 listings of 400 words that no other listing has ended all three servers, and again at restarts. So did twelve ordinary
bulk loads at once on two servers.

**Cause.** A server counts every word that it serves, exactly. The counts were on the heap, at about 50 bytes a word, and a recount from the search index
took as much again. Two more causes lay behind that one. A fold was reckoned at 32 bytes for each term, and needs 56 and its spelling twice. And folds were allowed half of the heap, beside a
quarter for deltas that [weighed more than they said](deltas-weighed-too-light.md).

**Fix.** All that is kept for each word is outside the heap, in `OffHeap`: 96 MiB of plain memory, and then mapped files without names in the server's data folder.
If the disk has no room for those, it goes on in memory. A census reads only the words that are common enough to be steered, and a table of how many rare ones there are of each total,
so its cost does not grow with the rare words. A fold is reckoned at what it needs, all folds share 160 MiB, and deltas a fifth of the heap.

**Tests.** `WordCountsTest.moreWordsThanTheHeapHoldsAreCountedExactly` counts two million words on a heap of 32 MiB. The test that compares with plain sums runs in memory, in files and in both.
It asks for unsteered words from 24, the least count at which a word is ever steered, where it used to ask from 1. The fold's figures were checked only by loading a real cluster.

Three servers with the default heap took 600,000 listings of 400 words, with 6.5 million distinct ones. They then came through a kill of all three, and one was copied and rebuilt from nothing.
In that load and in twelve at once, full collections of about 0.2 s still happen. The most that one left was 378 MiB. The shares of the heap add up to more than all of it, so a load that fills every one at once
could still end a server. None was found.

**Failed attempt.** With only the counts moved, the load went three times as far, and then one server died at each start. Its dump had two folds of 140 MB each, and 150 MB of deltas.

**Cost.** About 60 bytes of disk for each distinct word past the first million, and as much again for a moment while a table grows or a recount runs. Indexes with millions of distinct words have more and smaller bases.
Two large folds seldom run at once, and bulk loads wait for folds sooner. Speed was not measured.
