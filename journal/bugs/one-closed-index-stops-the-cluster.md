# One closed search index stopped every write of a cluster

Status: fixed
Kind: crash or hang

**Found by** a tester of storage, with four triggers.

**How it showed.** Three servers were stopped in turn, and the last came back with too little memory for its index. No group started, though all three record stores were sound. A link to a missing disk in place of the index's folder did the same.
So did one closed index and one dead server, and with all three closed not even deletes were taken.

**Cause.** The best log led only once its index had reached it, and a joiner was pledged only once its index had caught up. An index that never opens never does.
The rule that left out an index which is not ready failed when that was the only one. Moves and refreshes had the same wait, and a failing index had its server evicted.

**Fix.** `Member.indexed` is how far the ready indexes have got, or the applied position if none is ready. A member already refuses each search that its index cannot answer, so no promise rested on those waits.

| Who | Waits for an index that is not ready |
|---|---|
| A leader in a recovery, a successor, a move | Never |
| A joiner of a group that cannot take writes | Never |
| A joiner of a group that lacks a copy | While it is opening, but not if it is closed or broken |
| A joiner that would replace a member | Always, or a drain could leave a group with no member that can search |
| A refresh | While it is opening. A broken one owes the position instead, and answers nothing without it. |

A failing index no longer takes its server out, since the group would lose a sound copy. Health is yellow while any member in sync cannot search.

**Test.** `BrokenIndexesTest`.

**Cost.** A server whose index stays broken is not replaced by itself: health names it, and the operator mends or drains it. Searches ask it in vain before they ask a neighbour.
