# Tests that had been loosened

A review of 0.3.0's tests found limits that were widened with no reason given, and expected failures that could pass for the wrong reason. Each old limit was put back and run.

| Test | Had become | Measured | Now |
|---|---|---|---|
| `GroupPlannerTest` | 12 neighbours, from 11 | 11.15, because of [a bug](bugs/growth-widens-trios.md) | 11 |
| `ReuseTest` | Over 1,000 uses, from 1,500 | 1,757 to 2,834 in twelve seeds, on busy cores | 1,500 |
| `PinnedViewsTest` | 30 s between pages, from 50 | Its edits had become single writes, which take 17.5 s. The scroll was then idle for 67.5 s of its 60, and rightly ended. | 50 s since the last page |
| `LogOnFullDisksTest.itIsNotRefused` | Any status passed for the bug, and any contents for its fix | A 400 | Only a 400, and only the right listings |
| `BalanceLimitsTest.longListings…` | Allowed to pass | It fails, and the simulator is deterministic. | Must fail |
| `RollbackTest.writesAreMissedThoughTheirRoutersHaveRestartedToo` | Deleted | It still fails. | Back, as [an open bug](bugs/old-disks-before-the-coordinators-hear.md) |
| `WalledOffServerTest` | It restarted the server itself, which is now declared lost after 90 s | Until then the server returns unaided | That is checked again, 80 s into the cut. The later case is a test of its own. |
| `ContainersIT` | It replaced the router's `--bind=0.0.0.0` with one address | The manifest's own value works | Only port numbers and folders are replaced, and the router must answer on loopback |

[The checks of order](checking-order.md) had been loosened too.
