# Health was green with a named word at 1.63x

Status: fixed
Kind: balance

**Found by** a tester who recorded requests under faults, on six servers with eight groups of two copies.

**How it showed.** The run ended on green, with a word in `unlevelable_words` at 1.63x and no swap of members.

**Cause.** Health turned green once the search for other members had given up, though the manual said that green means level.
That run's counts were not kept. In its layout, [no members help](../excuses-need-proof.md#changing-members) once one group has 43% of a word, and 54% gives 1.63x.
We suspected the greedy search. But on 400 random words in that layout, it levels every one that a search of all choices of members levels.

**Fix.** Health is yellow while a word is named and any tracked word is above 1.3x. `up` does not wait if that is the only problem.

**Test.** `OrdersTest`, `BalanceIT`, `ReadinessTest` and `SwapSearchTest`.

With this fix, `BalanceIT` changed from green to yellow, and gained a wait of up to 2 minutes for the word to be in `problems`. The wait is gone.
As before, it judges the first reply after the writes: that one must name the word, be yellow, and have no problem that is about anything else.

A reader of the fix saw that a yellow reply waited only 250 ms for the words' names, so a busy machine could leave `unlevelable_words` empty. One that is yellow for words now waits 3 s, as green does. `BalancesTest` checks that.

**Cost.** Health stays yellow until writes spread such a word or make it rare, so other waits for green time out.
