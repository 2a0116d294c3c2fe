# After a restart of the servers, a router that missed a purge keeps the counts from before it

Status: fixed
Kind: wrong answer

**Found by** a tester.

**How it showed.** An index had 405 nurses and 50 drivers. One router was paused while 400 nurses were deleted through another. All three servers were killed, the router woke, and the servers started again.
For "nurse driver" it put a driver first, and the other router a nurse, which was right. That was 30 s after green, and 10 s after a refresh through the other router. It showed in both of two runs, and not without the pause.

By the code, it lasts until the counts change or a refresh goes through that router. A return to old disks showed it once with no pause: a score was 0.048 for 0.315 until the next refreshed write.

**Cause.** It came with [the fix for partial counts](survivor-publishes-partial-counts.md).

1. After all keepers restart, `Publisher.resume` announces the noted version as partial.
2. That version has fewer listings than the router's, so `StatisticsClient.adopt` sets `declined` to its number.
3. The whole recount finds the same counts, so `VersionNumbers.of` keeps the number.
4. Neither `announced` nor `catchUp` fetches a declined number again.

**Fix.** A router declines a version for 10 s, and then fetches it again. It does so at once if another router has taken it. Announcing whether a version is partial would have mended nothing below feature level 18.

**Test.** `KeepersTest.aRouterThatMissedAPurgeTakesItsCountsAfterSuchARestart`.

**Cost.** While only a partial version is to be had, a router with better counts downloads it every 10 s.
