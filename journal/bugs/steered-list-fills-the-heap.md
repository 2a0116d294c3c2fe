# A million equally common words ran servers out of heap

Status: fixed
Kind: crash or hang

**Found by** a search for what else grows on the heap, after [the word counts](word-counts-fill-the-heap.md) had left it.

**How it showed.** Two servers died after 186,000 listings of 400 words, in which each word was in 70 listings.

**Cause.** A word was steered if it was nearly as common as its index's 5,000th. In real text that is a few thousand more, but here it was every word. Each costs a server about 400 bytes, in the list's
tables and the reports' arrays.

**Fix.** Besides the tracked and pinned words and the risers, the indexes share 100,000 places, which go to the words with the highest count on any server. The rest are held by the cap on unlisted words, as rarer ones are.
A poll names at most 100,000 newcomers, taken in turn from each index and the commonest first, so one index cannot keep another's words out.

**Tests.** `WordListTest.ofVeryManyWordsThatAreNearlyTrackedThoseWithTheHighestCountsAreSteered` and `WordCountsTest.anIndexWithVeryManyCommonWordsNamesItsCommonestAndLeavesRoomForOthers`.

**Cost.** With over 25 large indexes, fewer words are level before they become tracked, and after a start of the whole cluster the list takes a few censuses to fill.
