# A server's memory

The first three sections are about 0.1.0, whose goal was 1 GB without its page cache.

**Problem.** [The first round](jvm-options.md#fitting-a-full-server-in-1-gb) reached 720 to 835 MB at 900
searches a second. At full rate a server was resident at 998 to 1,206 MiB.

All figures are from three servers of 200,000 listings on four to seven cores of an overloaded machine. Options
were compared on different servers of one cluster at the same time, once.

## What held it

| MiB, at 3,000 searches a second | |
|---|---|
| Heap, committed | 570 to 700 |
| Of that, live | 350 to 390: the kernel's caches about 190, its tables 40, threads' working arrays 40 |
| RocksDB and the JVM's `malloc` | 130 |
| Class data, the collector's tables and compiled code | 85 |
| Mapped index files; libraries | 50 to 65; 45 |

We expected a leak or an unweighed cache. A heap dump showed none. The excess was the collector's slack. G1
grows the heap when pauses take 8% of the time, and on busy cores they do so whatever the heap's size. It
shrinks it only after marking, and counts the young generation as used.

## Options

Under 450 writes and 1,400 searches a second, each with `GCTimeRatio=4`:

| Kept free after marking; young generation | Resident: mean, most | Collector's CPU in 150 s |
|---|---|---|
| 10 to 20%; no limit. From an earlier, busier run | 936, 1,007 | |
| 5 to 20%; 96 MiB | 927, 961 | 6.3 s |
| **10 to 20%; 64 MiB** | 824, 869 | 7.4 s |
| 5 to 15%; no limit | 773, 825 | 21.8 s, as it marks without a pause |

A lower `-Xmx` was not tried. It is the only hard bound, but a load or a rebuild needs the room, and a full heap ends
the server. In a bulk load the chosen options cost 8 and 10 s of the collector's CPU against 6, of about 128 s in all. The
resident peaks were 862 and 1,018 MiB against 1,218.

Three changes in the code go with them.

- **The thread that was busy last gets the next task.** The JDK's pool took eight search threads in turn, and eight more
  for costly plans, each with about 5 MB of working arrays. Now spare ones end after 5 s.
- **A term from a lexicon is cached from its second use** (db9e1b1 has the switch). Most such terms were
  promoted to the old generation and never used again. On the simple mix the collector took 12, 17 and 20 µs a search
  without this, and 5 to 11 with it. The search threads took no longer.
- **The standby cache has 9% of the heap, not 11%.** As much is warmed as before. Its effect on a lasting cover was not
  measured apart.

## A pause found on the way

The remark pause took 15 to 69 ms, every few seconds, on every server. Without concurrent class unloading it
takes 1 to 3 ms, and compiled code takes 10 MB more. That option has a trap, which a later log showed: growing class data then
starts a *full* collection, so `MetaspaceSize` is set beyond what a server uses.

## Two gigabytes, with the index mapped

**Problem.** With [the index in mapped files](kernel-as-index.md), a server was resident at 2.3 to 2.7 GB, and 3.1 GiB in a load. The goal is 2 GB with a heap of 512 MB.

| MiB, from `/proc/PID/smaps` and the bases' tables | Before | After |
|---|--:|--:|
| Bases. Of each 468: texts 162, terms' postings 202, pairs 44, all else 60 | 1,420 | 1,460 to 1,530 with the dead slots of some minutes |
| The most that dead standby slots can add | 470 | 120 |
| Heap, of which 66 is live | 510 | about 170 |
| RocksDB and `malloc` 105, compiled code 44, class data 45, the collector and libraries | 170 to 210 | 210 |
| A large fold's sightings | 365 | about 75 |
| Its new base, mapped beside its sources | 470 | 0 |

| Change | Gain by itself | Cost |
|---|---|---|
| Sightings spill to a temporary file past 40 MiB (cb4cb50) | About 290 MiB in a large fold, worked out from its tokens | They pass through the page cache |
| A new base is checked through a window, and brought in after its sources have gone | 470 MiB of resident size in a large fold | None. The pages are still in the page cache while memory allows, so this frees less than it seems to |
| Standby bases are folded at an eighth dead, not a half | Up to 350 MiB after hours of writes, by arithmetic | About 0.5% of a core, estimated |
| `HeapTrim` shrinks a calm heap | 2,219 to 1,892 MiB, 2 minutes after a burst of writes | One concurrent marking, a few times |

Options alone did less. After the same burst, `MaxHeapFreeRatio=50` left 2,065 MiB, and a smaller start that grows reluctantly left 2,058, for two and three
times the markings. G1 shrinks only after marking, when the heap is at its fullest.

Three calm servers were then resident at 1,872 to 1,945 MiB, which is under 2 GiB but not under 2 GB of 10^9 bytes for the largest. They reached 2,340 to 2,380 MiB under
800 writes a second, which is 13 times their usual rate. A bulk load still reached 3.5 GiB on 12 servers, as it leaves dead slots for later, and that run was also repairing lost servers.
On that cluster, still folding after its repairs and offered 7,500 searches a second, the median server's peak was 2,033 MiB and the highest 2,393.

The bases are three quarters of it. Standby bases without pairs would save 90 MiB, but a cover's common phrases would then be checked listing by listing. That was not built.

## Many indexes at once

Each index had its own deltas, folds and sixteen versions of its term statistics, with no bound on the sum. Two servers with the default heap were loaded with several indexes at once.

| Bound | Indexes | Result |
|---|---|---|
| None | 6 | Finished, with 400 of 512 MB in use |
| Deltas share 3/8 of the heap, and folds 256 MB | 12 | One server ran out of heap |
| The same with a quarter | 12 | The same, after 35 s. A dump showed term statistics, of which one server keeps every index's. |
| The indexes also share 32 versions of those | 12 | The same |
| The same, with `-Xmx1g` | 12 | Finished |

The first reading of the dump was wrong: it missed the largest arrays. Read properly, the 467 MB are about 140 of deltas, 120 of exact word counts, 38 of known listings and 38 of
statistics. The word counts grow with the distinct words of all indexes together, and nothing bounds them. They have since [left the heap](bugs/word-counts-fill-the-heap.md).

## One budget

Each large use of a server's heap has a limit, for all its indexes together. They also share one budget of three quarters of the heap. When that is spent, those with a second figure shrink towards it.

| Use | Most | When that is full |
|---|---|---|
| [Folds](../docs/kernel.md) | A quarter, up to 192 MiB, and a third as much or 32 MiB more. As much again for each GiB of the heap | The next waits |
| Deltas | A fifth; a sixteenth. They are mostly outside the heap, where four bytes count as one | The largest are folded, and writes to them wait |
| [Analyzers](../docs/limits.md#analysis) | A fifth | The rest may be dropped, and are built again at their next use |
| Changes that wait for the search index | A third, up to 144 MiB, and 48 MiB for one index; a tenth | Their group is compared with the record store |
| Changes that wait for the word counts | A twelfth; a 24th | Their group is counted again from the search index |
| Writes that are not yet logged | A sixteenth, up to 32 MiB; a 64th | They [wait at their routers](../docs/replication.md#overload) |
| [Replaced versions](../docs/fan-out.md) | A sixteenth, up to 64 MiB; a 64th | The oldest are forgotten |
| The words of recent listings | A twelfth, up to 48 MiB | The oldest are forgotten |
| [Large answers](../docs/limits.md#large-answers) | A sixteenth | Their searches get a 429 |
| Keywords that facets have met | A sixteenth | They are forgotten |
| A version of the [counts for scoring](../docs/fan-out.md) | 3.2 MB of terms for one index, and 16 times that for all | The rarest terms share one value |
| [Steered words](../docs/placement.md), at about 400 bytes each | The tracked ones, and 100,000 more | Those with the lowest counts are held only by the cap on all other words |
| Listings of over 16 KiB that are being indexed | Sources of 1/400 of the heap, or one listing | The next waits |
| Listings whose analysis makes far more than their size, as with n-grams | One listing | The next waits |
| Listings read to apply deletes, edits and moves | 16 MiB | The next entries wait |

A server's counts of its distinct words are outside the heap, at about 60 bytes a word. Past 96 MiB they go to files in its data folder, which have no names and end with the process.
