# Two indexes, or one with a mask

## The problem

A server holds three times the listings that it serves. It searches its own third for every search, and
the rest only to cover for a neighbour.

## Options

Both hide listings by *role*: group, owner, previous owner and the generation of the last move.

- **Two indexes** (chosen). A moving listing is in both until no accepted map version needs the old one.
  One thread writes and refreshes both, so no view sees one ahead of the other.
- **One index** (9f3c5b7, with `-Devenkeel.oneIndex=true`). It has one refresh, no second copy during a
  move, and covers that are always warm.

CPU µs per search of a server's own 200,000 listings, on the full job, from `IndexBenchmark`. The one
index had 600,000 (`--listings 600000 --owners 3 --writes-per-s 60`). Each row's runs were made at the
same time, once, on an overloaded machine.

| | Two indexes | One index |
|---|---|---|
| Lucene alone | 1,913 | 2,967 |
| Kernel, with a cache of 162 MiB for the one index | 138 | 645 |
| Kernel, with 256 MiB, which is what the two have together | 119 (p99 793) | 172 (p99 1,892) |
| The same, median | 64 | 70 |
| Refresh, ms per 750 ms | 17 + 19 | 19 |

## Why two

With slots in order of owner, the mask itself is nearly free: the medians are close. But each cached
term is three times as large and takes three times as long to read, so the cache misses more and each
miss costs more. At 4,000 searches a second, one index saves 2% of a core in refreshes and spends 21% more
on searches. Two indexes also let standby merge lazily and keep more deleted listings.

The standby index is not sorted by share in Lucene, which would slow every flush and merge. The kernel's
own order does that job. So a cover that falls to Lucene costs as much as a whole search (1,880 µs).

## Following the store

One mechanism covers restarts, copies, drops, old disks, damage and an overflowing queue: compare a stamp
on each document with a scan of the group. Recording log positions in Lucene's commits would skip the
scan at a clean start, but a position can be reused after a copy or an old disk, and the scan would be
needed all the same.

It failed once. A group remembered the newest move it had been told of, to refuse a version whose moves
were not yet indexed. After an index was deleted and created again, the new index never saw that move,
and refused the group for good (dd724dc).

## Again, for bases and a delta

The figures above are of the kernel as a cache. With [the kernel as the index](kernel-as-index.md), both were built again
(`-Devenkeel.oneShelf=true` at 12d8b3f), for 200,000 served and 400,000 standby listings. The four runs were made at the same time, once.

| | Two shelves (chosen) | One |
|---|---|---|
| A search of the server's own listings: mean, median and p99 µs | 62, 18, 492 | 72, 28, 743 |
| Segments that it reads | 2 | 4 |
| A cover of 36,000 listings: mean and median | 35, 15 | 30, 15 |
| Loading, µs a listing | 230 | 201 |
| MiB | 1,427 | 1,426 |

One shelf spreads a server's own listings over three large bases, and each costs its lookups. Two also let standby fold far less often.

A cover costs the same the first time that it is asked, but not little. Its lookups do not shrink with the share, so 36,000 listings cost over half of what 200,000 do.
Summed over the eleven neighbours of a server in a cluster of twelve, that is about five times the owner's cost, against a target of 1.5. Covering from
fewer neighbours would be cheaper in sum, and would load each of them more.
