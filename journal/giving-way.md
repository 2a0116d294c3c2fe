# Owners give way to their covers

**Problem.** On [36 machines](four-hundred-million.md#a-trial-of-width) with 139 writes a second for each server, the typical search took 100 to 260 ms, and 40 to 130 of those were a server's wait for edits. Without writes that wait was 0.2 ms.
Earlier runs had 20 writes a second for each server, and had [cleared the waits for edits](slow-frames.md) of blame. We had put the tail down to servers' queues, which were 1 to 9 ms here.

The waiting servers were not the slow ones. They shared groups with a machine that had lost 60% of its CPU, and whose index trailed by 0.5 to 1 s.
By [rule 4](covers-and-versions.md#the-rules), a cover held its answer until every member's index had the edit, or for 100 ms of grace. Each new edit began a new grace. So going round the slow machine cost 80 ms a frame, and so did any hedge in its groups, even for a healthy owner.

| Option | A cover's wait | Why not, or why |
|---|---|---|
| No grace | The slowest member's round trip | Every hedge would make healthy members refuse, and the refusals would need more covers. |
| Excuse a trailing index after 30 ms, not 2.5 s | The leader's next word | Under a bulk of edits some index always trails, and its shares would be covered for as long. |
| A cover searches an older snapshot | None | The owner tells nobody what it has shown, so the cover cannot know which. |
| Ask the owner alone | The owner's round trip, once for each edit | Chosen. The third member already waits for a committed edit that it lacks, so its word adds nothing. |
| The owner also gives way 500 ms ahead | None | Chosen for an owner that has trailed by the grace, since its round trip is slow too. |

An owner that gives way treats those edits as a cover does: it waits for its index, and refuses after the grace. Giving way ahead is safe because a commit needs every member's log. An edit that a cover shows within the 500 ms was therefore logged by the owner within them.

**A trap that we designed round.** An owner that waits gets hedged, and each hedge asks it to give way again. If every index trails, as under a bulk of edits, that would feed itself, and searches would wait for the covers' indexes where the owner could have answered at once.
So it gives way ahead only when it is in debt, lacks an edit that is older than the grace, and the cover keeps up.

**What the first version got wrong.** No search went back, but owners waited or refused for nothing. `GivingWayTest` has each case.

| An owner | Now |
|---|---|
| Gave way on every edit in its log, even when it gave none ahead | Only on those up to the cover's |
| Owed all that the cover's index had, so it refused when it was 100 ms late with new listings, which have 2 s | It owes the share's last edit |
| Counted as trailing far while any of its indexes was being built | Only ready indexes count, if it has one |
| Took the debt that the last request had made for a sign of trailing. Once tripped, an index that was 70 ms behind refused for as long as edits came | It must also lack an old edit |

The old rounds still run beside this, for gets, for a silent owner and below level 17.

| `GivingWayTest`, in simulated time | Before | After |
|---|--:|--:|
| A cover's wait when the third member's index stalls | 103 ms | One round trip |
| When the owner's does | 103 ms for each edit | One round trip twice, and then none |

| Scale simulator: 36 servers, 5,000 writes a second, one machine in twelve 2.5 times as slow; one seed, two steps of 3 s | Before | After |
|---|--:|--:|
| The last answer's wait for edits at 4,000 searches a second, ms | 8; 8 | 9; 7 |
| At 12,000 | 23; 19 | 14; 11 |
| p50 at 12,000 | 96; 74 | 85; 70 |

**No gain is shown on real machines.** The two builds never ran on the same ones, and on 284 servers the wait was [still 41 ms](four-hundred-million.md#what-stands-in-the-way).

Without the owner's half of the rule, the random test in `GivingWayTest` sees searches go back.

**Found on the way.** Simulated messages carried no feature level, so simulated servers stayed at level 16, and the fault simulator had run little of level 17. It now has runs in which levels rise.
Nor did its quick kind of run check the order of searches. The new one chases writes with searches at owners and covers, and counts each hit as a read. Without the owner's half of the rule, 32 of 45 seeds fail.

At level 17, 1,600 of its seeds and 196 of whole nodes (40 of racing clients, 60 of recoveries, 90 of scrolls and points in time, 6 of restarts) showed no fault in the product.
Seed 1494 failed in the final audit, which looked at a copy 2 ms after the map had split its group. The audit now waits for such a copy, as for any that differs.
