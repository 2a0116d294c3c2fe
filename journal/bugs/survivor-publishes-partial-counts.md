# After most servers had died, scores came from the survivor's listings alone

Status: fixed
Kind: wrong answer

**Found by** a record of clients under faults, which holds scores to 2% of exact BM25.

**How it showed.** Four of five servers were killed, the three keepers among them. After they had returned, complete answers scored rare words from 16% too low to 12% too high for 18 s, 13 of them on green.

**Cause.** The survivor became the root, had no counts, and so published those of its own fifth of the listings. Routers took them in place of their good ones. The next count then waited out a rest of ten times the last one's length, which had included waiting for the dead.

**Fix.** From level 17 a version says whether it is partial, and a router does not exchange its counts for a partial one of fewer listings. A partial count is replaced without a rest, as soon as every listing can be counted.
From level 18, [covers](absent-server-skews-scores.md) make a count whole unless a group has no member left.
A router whose first counts are partial asks up to three other routers, and takes theirs if they cover more listings. If it knew of none at its start, it asks once it does.

**Limit.** If every router has restarted too, no running node has the counts. Answers then name the missing servers. Giving every server the counts would end that, but they can take 33 MB.

**Cost.** Such a router's first search waits up to 1 s for each frozen router that it asks.

**Tests.** `KeepersTest.aRouterKeepsItsCountsWhenOnlyAServerWithoutAnyIsLeft` and `RecountScheduleTest.andThatOnceWithoutARest`. `KeepersTest.soDoesOneThatStartsMeanwhile`.
