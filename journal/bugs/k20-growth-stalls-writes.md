# Growth on full cores stalls writes

Status: partly fixed
Kind: other

**Found by** the runs [from 3 servers to 48](../splitting-groups.md#from-3-servers-to-48), and repeated by a tester of known bugs.

**How it showed.** Three servers grew to 33 on two cores. Writes took up to 20 s, one search was partial, and live founders were evicted.

**Cause.** Threads waited about 50 times as long for a core as they ran. Of 20 logged commits over 3 s, 18 waited for a founder's index.
The least shares of `Rests` and `Headroom` were suspected, but explain little. In two samples of 35 s, all nodes but one of each role spent this much of the two cores:

| Threads | Part |
|---|---|
| Java's compilers | 35 to 39% |
| Replication and the network | 24 to 26% |
| Word counts and plans of moves | 11 to 13% |
| Indexers | 2 to 5% |

**Fix.** [The evictions are mended](k23-starved-servers-are-evicted.md). Nor does an edit wait over 2.5 s for one starved index: its member releases what the other two have, and refuses the group's searches until it has caught up.
With [timed edits](../timed-edits.md), an edit does not wait at all for an index that is under a second behind. Once any write has waited 10 s, members whose indexes have room release what one other can search, and go on doing so until they have caught up.
The wait is not shorter because a load must keep to the slowest index, or that server would be out of searches until it ended, and because a group with one member left to search cannot lose it. If all three are starved, someone must wait.
In the runs before and after each fix, 33 servers did not all start within the case's 4 minutes, so it sent no writes.

**Left to try.** Have fewer servers of one machine fill at once. Lowering the compiler's priority would give a founder about a third more: Linux divides the cores by process here, and the optimizing compiler took a quarter of a founder's part.

**Test.** `TrailingIndexesTest.anEditWaitsNoLongerForOneStarvedIndexThanForAFailedServer` has the wait that the logs showed, and failed before. Three tests beside it hold the limits. `norForTwoAsWhenNewServersStarveTheFounders` was a known failure until the 10 s. Open: `theFirstWriteWaitsForStarvedIndexesNoLongerThanForAFailedServer`.
None starves real processes. [A growth to 24 servers](../the-testers-cases.md#still-open) on two cores stalled a write for 20 s before timed edits.
