# Compressing sources

## The problem

Blob files took 8.3 KB for each listing of 3.2 KB, since LZ4 gains little on one listing of prose: 2,766 bytes a copy. The logs had each source twice more, uncompressed.

## What to compress with

Each source alone, on one thread of a busy machine. Bytes, and µs to compress and decompress. No tested listing was in the training set. The adverts are New York City's, one row for each job.

| | Raw | zstd 1 | zstd 3 | Level 2, 110 KB dictionary | Level 3, 32 KB | **Level 3, 110 KB** | Level 3, 256 KB |
|---|--:|--:|--:|--:|--:|--:|--:|
| Benchmark, trained on 2,400 | 3,185 | 1,736; 17; 8 | 1,723; 28; 10 | 1,333; 22; 7 | 1,344; 26; 7 | **1,282; 29; 7** | 1,245; 31; 9 |
| The same, trained on 600 | | | | 1,353 | 1,363 | **1,310** | 1,268 |
| Adverts of 2026, trained on other adverts | 6,851 | 3,052; 34; 13 | 2,991 | 1,568; 27; 10 | 1,631 | **1,359; 30; 8** | 1,214 |
| The same, trained on other agencies' | 7,147 | 3,185 | 3,123 | 2,104; 40; 13 | 2,053 | **1,875; 43; 11** | 1,785 |
| The same, trained on 2015's | 7,147 | 3,185 | 3,123 | 2,295 | 2,206 | **2,035** | 1,978 |

A dictionary saves 26% on the benchmark and 36% to 55% on adverts, and reads are no slower. Training takes 0.2 to 0.7 s. Both forms are built: a source has plain zstd until its store has a dictionary, and for good with `evenkeel.plainZstd`.

## Where a dictionary lives

| Option | Verdict |
|---|---|
| One for the cluster, in the map. The router compresses. | It saves two compressions, about 60 µs of a load's 1,200 to 1,400, and 40% of the bytes of sources in messages. But a member logs an entry before it has that entry's map, and maps can be lost, old or forked. One lost dictionary would cost all three copies, and every snapshot. Not built. |
| One for each group, in its log | The order is then right. But the leader would compress on its loop, splits, repairs and snapshots would each have to carry it, and a server would read with dozens. Not built. |
| Plain zstd at the router | No risk, and one compression. Sources would take 1.35 to 2.2 times the room. Not built. |
| **One for each index in each store** | Chosen. Nothing outside a store can need it, so no message, copy, snapshot or shipped log changed. The three copies of a listing rest on three different dictionaries. |

`Source` keeps its compressed bytes, so a server compresses once for the log, its second copy and the listing's row. A row has the JSON's checksum, so a restart compares the search index with the store and decompresses nothing. The checksum is checked at each read, so a wrong dictionary can give no wrong listing.

At first dictionaries were never deleted, since logs, pins and spares may need them after their index has gone. [They now are](shedding-dictionaries.md).

One bad byte in a dictionary would cost a whole store. So it is stored three times, in both tables, in pieces of 1 KB that each have a checksum. We first meant to use files beside the store, but rows are already scrubbed, checkpointed, rescued and counted against a full disk.

## What it gained and cost

Three servers, a router and `bench` on four shared cores, 200,000 listings, one run each.

| | LZ4 | zstd |
|---|--:|--:|
| Blob files, bytes a copy | 2,755 | 1,432 |
| Bytes written to disk for each listing, with the search index | 50,490 | 24,921 |
| The store's threads and RocksDB's, µs a listing | 175 | 220 |

The index was also made smaller between the two runs, and has a part in the second row. Compression costs more in a server than alone, since its tables leave the caches: about 45 µs a copy in small batches, and 150 µs at 20 writes a second, which is 0.9% of a core.
Level 2 was only 15% quicker with cold caches, and took 4% to 15% more room.

With 60,000 listings, blob files and tables took 4,764 bytes a listing over three copies, and the search index 5,315. After each had been edited twice they took 5,208 and 5,305, which is 4% more in all. The peak, just after the last edit, was 28% more. Each server also has up to 64 MB of write-ahead log, and 109 MB of reserves.

With a bad byte in every table and blob file of all three servers, and one more for each 400 KB, each rescue read 98% to 99% of its 9,000 listings.

A rebuilt index trained again on every server, which was an eighth of the cost of its first 6,000 listings. Its first choice now takes any stored dictionary that saves a fifth.
