# The start of a drain puts a word above 1.3x while health is green

Status: partly fixed
Kind: balance

**Found by** a tester of the fix for [green after a loss](green-after-loss-above-limit.md).

**How it showed.** A word stood at 1.26x on five servers, one of which had none of it. When another was drained it was at 1.35x, and health was green and named nothing for 17 s.

**Cause.** A draining server leaves the means at once, so ratios jump with no write that could claim room. The start of a drain was the one change of a server that did not put the words in doubt.

**Fix.** The exception is gone from `UncheckedWords`. Health is yellow, and names the word, until a count finds it level, or named and near its best. A drain that leaves the words level stays green.

The ratio still jumps, and while groups are handed over the census forces no moves for a word that holds nothing up. Listing such words then was not tried: it would judge them by groups that are about to change, and could raise caps that need no raising.

**Test.** `UncheckedWordsTest.aDrainChangesTheMeansSoTheWordsAreCountedUntilTheyAreLevel`. `nothingIsCountedWhileClaimsGoOn` asked for no count at a drain, which was the bug, and now asks for none at another change of a group. The tester's script saw no green above 1.3x with no word named. `LeavingServersIT.theStartOfADrainPutsNoWordAboveTheLimit` is expected to fail.

**Cost.** Each router takes a balance report at its next check of health. Yellow lasted 7 to 22 s in six runs, and can last as long as the drain.
