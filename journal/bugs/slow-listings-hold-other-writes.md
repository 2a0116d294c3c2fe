# Deleting many listings that are slow to analyse held up other indexes' writes

Status: partly fixed
Kind: crash or hang

Found while testing the limits of analysis. Forty listings each took about 70,000,000 steps under `\S+@\S+`, which is about a second. While a delete by query removed them, a new listing
in another index waited 10 s and got a 429. Health stayed green, nothing was lost, and writes went on afterwards.

## Cause

A stored listing's words are found by analysing it again. That ran in three places which all indexes share: on the thread that counts words and grants room, on the one that plans moves, and on the four that read ahead of writes.

## The fix

Changes that need an analysis wait in a `Backlog`, with a queue for each index, and other threads analyse them. A leader learns the words of the listings that writes replace in the same way, and an index takes at most one of the reading threads.

So counts can trail the log, which the bound had never had to allow for:

- A committed change's claim can no longer be cancelled or forgotten. It holds its room until the change is counted.
- A census waits 200 ms for the backlog. After that it lowers the slow index's sums by each listing that has moved away uncounted, whatever its words.
- A balance report waits for all of it, or has the server as missing.

`ShareCounter` was split on the way, into `Share`, `Recount`, `Newcomers` and `Backlog`.

`ShareCounterTest`, `DeskTest`, `LedgerTest` and `MoveDriverTest` have the rules. On four real servers, 40 such listings were deleted in one bulk beside single writes to another index. Before the fix, 2 of 6 of those were refused after 10 s. After it, none of 391 was, and the slowest took 0.4 s.

It costs each edit, delete and move two changes of thread before it is counted. A new listing's path is the same as it was.

## What is left

The planner still analyses stored listings on its own thread, when it looks for some to move and does not have their words in memory. That takes a slow index which is uneven, or uneven totals, after a change of leader or in an index too large to remember.
Other indexes' moves then wait, and so do writes that need one. `MoveDriverTest.aListingThatMayMoveIsNotAnalysedOnTheThreadThatPlans` is expected to fail. Having the search offer only known listings, while other threads learn the rest, should fix it, and was not tried.

A recount also analyses on the counting thread the one batch of listings that is moving at that moment. Four slow indexes at once can take all the threads.
