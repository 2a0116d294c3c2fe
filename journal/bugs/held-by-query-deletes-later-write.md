# Behind a proxy, a delete by query that was given up deletes later writes

Status: open
Kind: lost data

**Found by** a tester of the fix for [held-up writes](held-write-slips-past.md).

**How it shows.** A router behind HAProxy's defaults is paused for 3 s. Its client gives up, and writes through another router. The query then starts, and deleted 60 of 60 such writes. Without the proxy it deleted none.

**Cause.** A write by query gives way to no later request, and its close is hidden.

**Fixes left to try.** Its deletes could give way, and count as conflicts. Or one that has waited long before its first search could be refused. Neither was tried.

**Test.** `HeldUpWritesTest.aDeleteByQueryThatWasHeldUpSparesALaterWrite`, marked as a known bug. It plays the query's delete, so a fix in `ByQuery` must change it too.
