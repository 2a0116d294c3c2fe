# Servers keep the hits that they have read

**Problem.** A router caches about 1.8M hits, so with one router and 2.4M listings servers soon read next to none. That hid what a read costs everywhere else.
Each further router has every listing read again, a restarted one starts empty, and with 10M listings most hits miss for good.
On two servers of 800,000 listings behind a router that had just started, reading hits took 31% of a server's CPU, and searching 36%.

## What a read costs

One takes 23 µs in a store of 400,000 listings, and more in a larger one. These are parts of the reading threads' samples in the larger store.

| Part | % |
|---|--:|
| RocksDB: the filter, the index and the block of keys | 21 |
| RocksDB: the blob, with its system call and checksum | 21 |
| The rest of RocksDB, and JNI | 13 |
| zstd, and copying that is probably its own | 28 |
| Cutting the source to the excerpt | 5 |

No part is large, and [`multiGet` and mapped files](a-server-outside-the-kernel.md#what-was-tried) had each gained under a tenth. So the gain is in not reading.

## Options

| Option | Verdict |
|---|---|
| A larger cache on routers | Each router needs all of it, so it does not grow with the cluster. |
| Short fields in each base's rows | Every hit would be cheap from the start. By estimate it adds a tenth to a served base, and it needs a new format, and a way to know which fields are wanted. Not built. |
| RocksDB's blob cache | It holds 1.4 kB for a listing in place of about 250 bytes, and saves only the second row. Not built. |
| **The router's cache, on each server too** | Chosen. A version never changes, so nothing is invalidated, and the caches add up as servers are added. |
| The same, but only from a listing's second read | It would waste no memory behind one router that holds everything. With three routers it would save half as much. Not built. |

It takes a sixteenth of the heap as it fills, which is 48 MiB or about 200,000 hits on the smallest server. As with [known matches](known-matches.md), the collector may take it back.
Whole listings and excerpts of over 1 kB are not kept, since too few would fit. So highlights and searches without a `_source` filter gain nothing.

## What it gained

Two servers with 200,000 listings between them, a router and `bench` shared four cores of a busy machine, at 6,000 searches a second. The router's cache was cut to 16 MB, which holds about as large a part of these listings as a full one does of 7M.
The builds took turns, each from a restart, so the servers' caches had seen only 150,000 to 240,000 searches, and compilers took 14 to 22 µs.

| µs a search, for each server | Without | With |
|---|---|---|
| The reading threads, which also begin writes | 39 and 41; 43 and 42 | 18 and 19; 14 and 17 |
| The whole server | 129; 133 | 117; 100 |
| p99, ms | 104; 76 | 179; 41 |

No answer was wrong, and 200 of each run were checked exactly. The second column's first run met a slower machine: its search threads took a fifth longer.
Many routers, a warm cache and the collector's work beside large folds were not measured. Behind one router that holds all listings, it only costs its memory.
