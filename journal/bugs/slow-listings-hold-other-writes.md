# Deleting many listings that are slow to analyse held up other indexes' writes

Status: fixed
Kind: crash or hang

Found while testing the limits of analysis. Forty listings each took about 70,000,000 steps under `\S+@\S+`, which is about a second. While a delete by query removed them, a new listing
in another index waited 10 s and got a 429. Health stayed green, nothing was lost, and writes went on afterwards.

## Cause

A stored listing's words are found by analysing it again. That ran in three places which all indexes share: on the thread that counts words and grants room, on the one that plans moves, and on the four that read ahead of writes.

## The fix

Changes that need an analysis wait in a `AnalysisQueue`, with a queue for each index, and other threads analyse them. A leader learns the words of the listings that writes replace in the same way, and an index takes at most one of the reading threads.

So counts can trail the log, which the bound had never had to allow for:

- A committed change's claim can no longer be cancelled or forgotten. It holds its room until the change is counted.
- A census waits 200 ms for the backlog. After that it lowers the slow index's sums by each listing that has moved away uncounted, whatever its words.
- A balance report waits for all of it, or has the server as missing.

`ShareCounter` was split on the way, into `CountProgress`, `Recount`, `Newcomers` and `AnalysisQueue`.

`ShareCounterTest`, `DeskTest`, `LedgerTest` and `MoveDriverTest` have the rules. On four real servers, 40 such listings were deleted in one bulk beside single writes to another index. Before the fix, 2 of 6 of those were refused after 10 s. After it, none of 391 was, and the slowest took 0.4 s.

It costs each edit, delete and move two changes of thread before it is counted. A new listing's path is the same as it was.

## The planner

The planner went on analysing stored listings on its own thread, when it looked for some to move and did not have their words in memory. Other indexes' moves then waited, and so did writes that needed one.

`StoredListings` now stops at the first listing whose words are not at hand, and has the next 600 learnt on other threads: one for each index, in turns of 250 ms. That serves both levelling and the emptying of a leaving server.

`MoveDriverTest.aListingThatMayMoveIsNotAnalysedOnTheThreadThatPlans` failed before. As a known bug it had only asserted that the words were unknown after a plan, which a planner that never looked at the listing would have passed.
It now also requires the move, once the other thread has run. Two more tests have a leaving server, one of them with room to remember only one listing.

It costs a group whose listings are not in memory one batch of delay, which is 20 ms to 0.5 s, and a second read of each listing.

## What remains shared

A recount analyses on the counting thread the one batch of listings that is moving at that moment, which is at most 1 MiB. Four slow indexes at once can take all the threads.
A batch is published only once every member can search all that was logged before it, in any index, so a slow index that is being built again can delay moves.
