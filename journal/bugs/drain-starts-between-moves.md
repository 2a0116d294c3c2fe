# A drain starts at a level moment between moves

Status: fixed
Kind: balance

**Found by** `LeavingServersIT` on an overloaded machine.

**How it shows.** A word had to be levelled for a drain by swapping members. Just after the drain began, it was at 1.31x.

**Cause** (read from the logs). The drain began at the first review that found the word level without its server. Moves were still under way then. They go by the caps of all servers and can give listings to the leaving one, which lowers the mean of the rest.

**Fix.** A drain that needed moves starts only when two reviews in a row find the words level and no group changing hands.

**Test.** `StuckWordsTest.norDoesItStartAtALevelMomentBetweenMoves`.

**Cost.** Such a drain starts up to a second later.
