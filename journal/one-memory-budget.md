# One budget for a node's memory

## The problem

Each time that large pages had exhausted a node, a limit was added. A router ended with four on reads (one call's bytes, all calls'
bytes, the bytes expected, and a size below which none applied) beside the budget for requests, and a server with two. They knew nothing of
each other, so together they allowed twice the budget, and waiting for room had no unit test.

## The design (79e90df)

A read is charged to its request's claim on the one budget before it asks, at twice the usual size of listings under that `_source`
filter. Its messages tell each server how much the reply may hold, and what does not fit is asked for again. So a server needs no count of
its own: it holds one reply for each reading thread.

| Question | Chosen | Rejected |
|---|---|---|
| Who pays? | The request | A claim for each read. An `_msearch` then saw its own reads as other people's, and got a 429 where no retry could help. `SmallHeapIT` caught it. |
| When does a read wait? | Only if other reads' ending would make room | Always. The waiting requests can themselves fill the budget, and would all time out. |
| What if the guess is far too low? | The read asks in rounds, each charged first | Asking for everything at once: 1,000 listings of 1 MiB would all be on their way before the first was weighed. |
| How do large reads leave room for small ones on a server? | They run one at a time | Taking turns of 16 ids, which kept many replies half built and needed the server's own limit |

## A server's budget

A server had fifteen limits, each a fraction of the heap or a constant, and they came to about twice a heap of 512 MiB.

| Option | Verdict |
|---|---|
| Smaller fixed parts that add up | Folds and deltas would have half their room all the time, for the sake of analyzers and large answers that few clusters have. |
| Shrink everything when the heap is full after a collection | G1 counts old garbage as used, so a load would be slowed with the heap mostly free. |
| **Each use reports what it holds, and those that can shrink get what is left** | Chosen. `HeapShare` is the table. |

A first draft let the changes that wait for the index shrink to 5 MiB. But those that do not fit make their group be read again from the store, so a large fold would have set that off in
the middle of a load. One index's backlog now keeps its room.

The budget is not a hard bound. A fold takes its room at once, and the others shrink after that. Term statistics and the network's queues have limits of their own, outside it. [Searches](working-memory.md) report what they take beyond 2 MiB each.
It is checked by arithmetic in `HeapBudgetTest`, and has not been driven to its limit on a real server.
