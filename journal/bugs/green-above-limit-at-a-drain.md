# The start of a drain puts a word above 1.3x while health is green

Status: fixed
Kind: balance

**Found by** a tester of the fix for [green after a loss](green-after-loss-above-limit.md).

**How it showed.** A word stood at 1.26x on five servers, one of which had none of it. When another was drained it was at 1.35x, and health was green and named nothing for 17 s.

**Cause.** A draining server leaves the means at once, so ratios jump with no write that could claim room. The start of a drain was the one change of a server that did not put the words in doubt.

**Fix.** The exception is gone from `UncheckedWords`. Health is yellow, and names the word, until a count finds it level, or named and near its best. A drain that leaves the words level stays green.

That left the jump itself. Now a router first asks the root, which reviews the words as they would stand without the server, until each is level or named.
The tester's word cannot be levelled: three of four servers must hold it, which is 1.33x. So it is named before the drain starts.
Counting the draining server's listings in the mean would have removed the jump too, but only by changing what the promise means.

At first the router gave up after 20 s, however well the moves were going. Now the root decides. It sums how far the words' busiest servers are over their caps, and waits until that is 0 or has reached no new low for 20 s.

**Test.** `UncheckedWordsTest.aDrainChangesTheMeansSoTheWordsAreCountedUntilTheyAreLevel`. `nothingIsCountedWhileClaimsGoOn` asked for no count at a drain, which was the bug, and now asks for none at another change of a group. The tester's script saw no green above 1.3x with no word named. 
The tests of drains in `StuckWordsTest`, and `LeavingServersIT.aWordWhoseGroupsADrainLeavesTooFewServersIsLevelFromItsStart` show the rest.

**Cost.** Each router takes a balance report at its next check of health. A word that cannot be levelled delays the drain by the 8 s that naming it takes.
