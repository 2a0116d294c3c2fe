# After a server's return, words stood above 1.3x for seconds, or rose past it again

Status: fixed, but for one standstill that was not shown again
Kind: balance

**Found by** the runs of `verify` and CI. `verify --listings 12000 --clients 2` had shown spells of up to 6.6 s in which the ratio did not change. `VerifyIT` failed at random, and one of its histories showed
a word within 1.3x after a return, and at 1.54x in the next look.

## The rise

It was a fault of the balance report, which counted only the steered words. The census lists new ones, and each of its steps waits 2 s for a server that does not answer. So an index that was filled meanwhile was missing from a report that called itself whole.
The look was level, and the next was not. A script that stops a server, fills an index and reads the report from the return showed that in 2 of 22 returns. The first guess, that the writes had been late to show, was wrong.

Each server now names the words that it was not asked for and has more of than any cap allows, and the report counts those too. Nor does a filling end while there are any. The script then showed no rise in 47 returns.
`ShareCounterTest.aCountNamesTheWordsThatWereNotAskedForAndMayBeOverTheirLimits` and `RedefinedWordIT.theBalanceReportHasItFromTheSwitch` test it.

The system allowed a real rise too. Writes stayed unchecked until the returning server lacked under 3% of all listings, which a small index that was filled in its absence exceeds. They now claim
their room from its return if it has its groups and lacks at most 2,000 listings. `WatcherTest` has that rule, and fails without it. A server that lacks more still leaves writes unchecked while it fills, and health yellow.

## The standstill

It was not traced in a running cluster. The code had four ways to cause one, and all are closed for a word that is over its limit, by [its aim](stuck-words.md):

- A move had to cut the listing's cost by 40%, and a fruitless search rested for up to 8 s.
- When few moves were wanted, one leader in turn had the duty for 250 ms, whether or not it had a listing to move.
- After a few moves a server did not report for 5 s, and its leaders waited for that report.
- The planner took the cap of a word near the floor to be 39, where the gate allowed 41.

Afterwards that command, with 14 kills, pauses, restarts, cuts and redefinitions, had 5 of 240 healthy looks above 1.3x. Each was alone, and [at a return](unlevel-at-a-return.md).

One standstill remains unexplained. In 1 of 33 runs of `VerifyIT`'s command, a word stood at 1.38x for 5 s while health was yellow, writes claimed their room, and other listings moved. It fell 6 s after a
batch of 500 moves, which is when those listings may move again. The history has no counts by server to prove that.

It did not come again in over 100 returns, most with each leader's plans and counts logged. Those showed that a returning server can be filled past 1.2x in the first batches, with listings that cannot leave for 6 s. So one cap that is too high is enough,
and the code had two ways to deal one. A server took the deal of a census whenever it had answered that census, even if its answer came too late to be counted, or it still took itself to be down. The means were then those of the others,
a third too high for an index that it lacked, and it could grant moves up to 1.5x. A deal now names the servers that it was made without, and they take nothing from it. Nor does one that did not count itself.

A test failed without the first of those rules, and went when [the bank](../the-bank.md) replaced the census. That this caused the standstill is a fit, and no proof. A server that misses a census keeps only the little room that it held back, until the next.

Twenty more runs of that command in a row, at loads of 19 to 166 on 32 cores, had 21 excesses at a return. Each lasted for one look, and no other promise was broken. At the old rate of 1 in 33, twenty runs would miss a standstill half of the time, so this is no proof either.

Five later runs shared four cores with other tests. Six of their seven excesses lasted under 1 s. The other, after an emptied disk, lasted 2.99 s of the 3 s allowed.
That was no standstill: 1,276 listings moved meanwhile, and the worst word fell from 1.68x to 1.31x. So a starved machine alone can pass the limit.

A returning server now answers only once the words are level, so only [one that must answer before that](unlevel-at-a-return.md) could show it.
`VerifyIT.promisesHoldWhileRealProcessesAreKilledAndFrozen` fails if it comes again, and the run's folder is kept.

It costs writes a short wait just after a return.
