# Searches at the limits can still end a router with a small heap

Status: open
Kind: crash

**Found by** `LimitsIT`.

**How it showed.** A router with 256 MiB, an eighth of the default, ended in both full runs, each time at another kind of search. The one log that was kept shows that it ran out of memory. The first of those kinds passes in a short run.

**Cause.** Not known. So either earlier requests leave something behind, or the budgets that are full at once exceed the heap.

**Fix.** Charging the buffers that pack a plan did not end it.

**Test.** `LimitsIT.aSearchIsAnsweredOrRefused`. While it is marked, it guards no kind of search against a router's end. Its other checks hold.

**Cost.** None.
