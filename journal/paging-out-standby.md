# Paging out standby, and folds through the disk

**Problem.** After [lean bases](lean-bases.md), a server of 200,000 listings took 2.6 GiB, and 3.6 at its peak. The goals were 2 and 2.5. Its bases were 1,760 MiB, of which two thirds was standby.
The peak came from folds, which held a new base beside its sources.

**With cold standby, 2 GiB is met after a load and 2.5 during one. Under heavy steady writes both are missed by up to a tenth. With the defaults both are missed.**

Figures are resident MiB, as ranges over three servers. The cluster and `bench` shared five cores of a busy virtual machine.

| 200,000 a server | Runs | After the load | The load's peak |
|---|--:|--:|--:|
| Before, at `cd5dc364` | 3 | 2,540 to 2,690 | 3,570 to 3,710 |
| A load leaves its standby on disk, and folds its served base through it | 1 | 2,520 to 2,720 | 2,620 to 2,790 |
| **That, and an idle heap is compacted** (the default) | 3 | 2,410 to 2,500 | 2,550 to 2,810 |
| Cold standby, without the compacting | 1 | 2,240 to 2,380 | 2,340 to 2,610 |
| Cold standby, with it, and a limit of 2,750 | 1 | 1,940 to 1,970 | 2,210 to 2,270 |

Paging in costs a load 15 to 22 µs a listing. What is left of the default's peak is the heap, which is trimmed only some seconds after the bases have come in.

It also costs the first searches. At 300 a second straight after a load of 480,000, in one run each, the slowest took 3.0 s against 1.8 before, and 510 got a 429 against 374.
Searches were quick again in the fifth second against the fourth. A server was killed at 10 s, which gave a p99 of 161 ms in the worst second against 303, and no partial or wrong answer.

With cold standby and 333,000 listings each, servers took 2,750 to 2,780, and 3,040 to 3,130 at the peak. That is 8.7 KB a listing, and 6.5 KB for each further one.
So servers of 800,000 should take 7.4 KB against the goal of 8, and 9.9 with the defaults. Neither was run.

## Why cold standby is off

A hedge has one member to go to instead of two. These are from the scale simulator's 48 traced machines, with 960 writes a second and one seed. It does not model paging.

| Searches a second | p50 and p99 in ms | With cold standby |
|--:|--:|--:|
| 2,000 | 31; 63 | 32; 63 |
| 6,000 | 37; 87 | 42; 95 |
| 14,000 | 49; 125 | 52; 161 |

A server was killed and restarted under 500 searches a second. No cold base was paged in, and the worst second had a p99 of 155 ms. None of 30,000 answers was partial, wrong or stale, and 800 were checked exactly.

## What real servers showed

| Fault of the first version | Now |
|---|---|
| A cover paged its bases in on the search thread, for 2 ms a MB, and the server's own frames waited behind it. | The request waits for another thread, and is then queued again. Refusing it was weighed, but when all members are paged out, as after a load, that gives a 429 or a partial answer. |
| Owner and warm member often lag together under writes, so the cold one was asked. Its bases were then in memory all the time. | It is spared for half a second if they refuse only for lagging. |
| Paging out and folding both asked for room, though both give memory back. A server that once touched its reserve stayed there, and its deltas grew by 400 MiB in 200 s. | Ids and rows may use the reserve, and a fold counts what its deltas free. |
| A start needed room for the cold bases too. | They are checked first, and paged out before the others are opened. |
| An idle heap stayed at 730 to 880 MiB, of which 104 were live. Marking frees only regions that are wholly dead, and G1 compacts the rest in young collections, of which an idle server has none. | `HeapTrim` brings on up to ten. A full collection would have stopped the server. |

A paged-out base is checked when it is read, like any other, and must have the checksum that its fold gave it. So no search reads unchecked bytes.

## The steady peak

Under writes the served base is folded every few minutes, which took 650 MiB more for the new base and 115 for buffers.

| Option | Verdict |
|---|---|
| Two served bases of half the size | It halves the peak, and every search pays for a second segment. |
| Page out a standby base during the fold | Covers lose a member for the whole fold, which runs at a low priority. |
| Always fold through the disk | The server's own shares are then covered for a second or two after each large fold, though it has memory to spare. |
| **Fold through the disk only if the base does not fit beside its sources** | Chosen. Before, such a fold waited until the index was closed. |

The sources are dropped only if the finished base fits in their place. If another process takes the memory in the moment between, the base stays on disk, health is yellow and neighbours cover.

With cold standby and a limit of 2,750, three servers took 500 searches and 200 writes a second for 200 s after a restart. Each folded its served base, and health was green whenever it was read.
They held 1,870 to 2,200 in samples 5 s apart, and their peaks were 2,660 to 2,740. Search p99 was 28 ms, and no answer was wrong. What made the peaks was not found: the start and the folds of standby are the candidates.
The same run before the second and third fixes above turned yellow within 20 s, folded nothing, and reached 2,800.
