# Lean bases, large servers and cheaper loads

**Problem.** A server of 200,000 listings took 3.3 GB, and 4.6 at its peak. Bases were 10 KB of a listing's 19 KB of disk. Indexing took 540 µs of a load's 1,525 for each listing.
The goals were 2 GB, 2.5 at the peak, 8 KB of memory for a listing on large servers, 12 or 9 KB of disk, and 130 µs. **Only 12 KB of disk was met.**

All figures are from four cores of a virtual machine that was overloaded by other work, with the benchmark's listings. CPU times vary by a fifth between runs there. Clusters had three servers.

| | Before | After |
|---|--:|--:|
| Bases on disk, bytes a listing, with three copies | 10,100 | 6,540 |
| Bases in memory | 9,960 | 8,980 |
| A server of 200,000, 50 s after its load | 3.3 GB, from an earlier profile | 2.6 to 2.7 GB; 2.4 after a restart |
| Its peak | 4.6 GB, the same | 3.6 to 3.9 GB |
| Indexer and folds, µs a listing until settled | 555, in one load of 300,000 | 350 and 374, in two of 600,000 |

## What a standby base leaves out

Each variant was one base of 200,000, searched with two seeds, and all four ran at the same time.

| Layout | MiB in memory | On disk | µs a search | p99 |
|---|--:|--:|--:|--:|
| As served: a bitmap for a term in one slot of 96 | 635 | 430 | 20.1, 20.2 | 150, 148 |
| **One of 32** (chosen) | 540 | 409 | 19.9, 20.6 | 147, 146 |
| One of 10 | 511 | 401 | 23.4, 24.8 | 171, 191 |
| One of 32, and no lists of pairs | 488 | 357 | 21.5, 23.8 | 167, 196 |

Hedges are covers, so only the step that cost nothing is the default. `evenkeel.leanestStandby` takes the other two together. Its figures in the manual add up these rows, and were not measured together.
Served bases keep their extra bitmaps, since a quieter machine had shown 2 to 6% for them.

## Compressing the files

| A served base, in blocks of 2 MiB | Ratio | MB/s to pack; unpack |
|---|--:|--:|
| zstd -100 | 1.04 | 2,090; 5,640 |
| zstd -1 | 1.23 | 680; 2,030 |
| **zstd 1** | 1.44 | 335; 920 |
| zstd 3 | 1.48 | 140; 860 |

The guess had been 1.7. Postings and texts are already dense, and nearly all of the gain is Huffman coding. Splitting each block into planes of every second, third or fourth byte would gain about 4% more, and was not built.
Level 1 costs 9 µs a listing in a fold and 3 at a start. So a base that is made of deltas alone, and will soon be folded again, gets level -100.

A fold now writes into the memory that will be searched, so it no longer reads its file back. That saves 5 to 10 µs a listing, which about pays for the compression.

Files without postings would be about 1,000 bytes a copy, and reach 9 KB. But deriving them takes over 20 µs a copy, or 8 s more at each start of such a server, so they were not built.

## Loads

| Change | Gain by itself |
|---|---|
| With no searches, small bases gather until they fill a large one | One fold of three, which is about 30 µs a copy. More when a load starts slowly, since that had passed for calm. |
| A router that waits for a large index reads the statistics, and servers forget a search after 15 s and not 60 | With the quick level, 502 µs became 350. They were not measured apart. |
| Each shelf is filled on its own core | None in CPU. One thread could take at most 37,000 copies a second, and three servers each get every listing. |
| Large folds take turns | A peak of 4.1 to 4.5 GB became 4.0 to 4.1. |

One thread now takes 22 to 29 µs to add a copy, 25 to 37 for its first fold and 26 to 34 for its second. A fifth of that is Linux zeroing pages. The rest is flat.

| Tried or weighed | Verdict |
|---|---|
| Fetching each chunk of sightings ahead | No gain. |
| Building each share once, and shipping it | About 165 µs by these figures, against 350. Not built. A member must be able to cover a listing 2 s after its write, so whenever anyone searches, it indexes the listing anyway. Only an unsearched load would gain. |
| Piling up deltas without postings, and folding each listing once | About 240 µs. But the first search would wait 8 s for them. |
| Small bases without pairs | About 5 µs a copy, but the first searches after a load would cost twice as much or more. |

The rehearsal's own 20 s of searches still count as searches, since frames do not say what they are.

## The heap, and what else was there

The heap starts at 384 MiB, and settles at 430 to 450 under 1,000 to 1,500 searches a second, with a collection every 3 s. A load takes it to between 660 and 768.
`HeapTrim` is back to undo that. It had been [removed](slow-frames.md) for shrinking the heap until the collector marked all the time. It now stops at the first size, and leaves a busy server alone.

Two other causes turned up. The words of known listings took 130 MB against their limit of 48, and [the scrub leaked](bugs/scrub-leaks-memory.md).

## Large servers

Opening bases, comparing groups with the record store and filling shelves now use all of a server's cores. A rate of writes is judged against the server's size. Otherwise the ordinary writes of 2.7M listings would pass for a load, and leave a third of the slots dead.

| Cluster | A server's memory; its peak | Load | After a restart of all |
|---|--:|--:|--:|
| 1.3M listings on two servers, on those four cores | 5.1 GB; 6.4 | 113 µs of indexing a copy | Complete answers after 23 to 30 s |
| 2.4M on three, on a quiet machine of 32 cores | 8.4 GB; 9.4 | 13,900 a second, on half of the cores | Green after 38 to 42 s, on 12 cores |

The second may still have had the leak. At a start on the busy machine, over a quarter of the CPU was Linux zeroing the bases' pages.

## What would reach the goals

[Paging out standby](paging-out-standby.md) came later. Bases alone are 1.8 GB of a server of 200,000. The large step left is to index two of a listing's three copies, or to leave the second standby on disk until it is needed.
That would give 6.2 KB of memory, and in the first form 4.4 KB of bases on disk and a third off indexing. But the loss of two members at once would give partial answers for some seconds, and routers would have to know which member can cover.
