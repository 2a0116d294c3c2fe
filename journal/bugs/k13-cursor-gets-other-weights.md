# A cursor could silently get other weights

Status: fixed
Kind: wrong answer

**Found by** a review of the promises, and shown by a tester of the known bugs.

**How it showed.** An edit between two pages made statistics with the cursor's own version, and the second page skipped 13 of 100 listings.

**Cause.** A version was a 24-bit hash of the counts. The key of the note for several indexes was one too, and a newer note replaced an older one.

**Fix.** A root numbers its versions one by one. A new root leaps 65,000 to 500,000 numbers ahead of the keepers' newest, past any that the old one gave to routers alone.
A note keeps its key, and a router that finds a key taken tries the next. Blocks of numbers from the map were dropped, since scores would then wait for the coordinators.

Chance is left in two places. After all three keepers have lost their memory, numbering starts at random. A change of an index's analysis or fields shifts its marks by a hash.
A cursor from before either is then taken for a kept one at most once in 65,000 times.

**Test.** `KeepersTest.eachVersionHasTheNextNumber` and `aNoteKeepsItsKeyWhenAnotherAsksForIt`.

**Cost.** A cursor in order of score is a 404 after a restart of all three keepers, even if nothing was written. A new note takes two rounds to most keepers, where it took one to any.
