# What a steady write costs the store and the index

## The problem

On 48 virtual machines of two cores, at 139 writes a second for each server, a write cost 7 ms of the servers' CPU. In a bulk load it costs 1 ms. The target was 3.5 ms.
This page has the store, its reads and the index.

**These changes alone miss the target.** They save about a fifth when writes come a few at a time, and 5 to 10% when they come in bulks of 20 to 40.

## Method

Three servers, each told that it has two cores, held 400,000 listings of 400 words. They shared four cores with a router and `bench`, which sent 417 writes a second: 30% new listings, 40% edits and 30% deletes.
`bench` was patched to send 10, 20 or 50 bulks a second. At 50, nearly every write is an entry of its own, as in a large cluster.

The machine is virtual, and its other 28 cores were full, with a load average of 45 to 260. So caches are cold and a write costs about what it did on the 48 machines, but single figures move by a tenth.
Each change was switched on and off in a running, warm cluster, in turns of 14 s. CPU is each thread's from `/proc`, in µs for one write over its three copies.
The *steady* threads are all but folds, RocksDB's own, the dictionary's trainer and the compilers, whose work comes in lumps. Profiles are async-profiler's, with the kernel's frames.

## The roofline

| For one write | Least | Before | After |
|---|--:|--:|--:|
| Syncs of the log, each with one of `SYNCED` | Shared without limit | About 1, estimated from the switches | At most 0.18: 25 a second on each server |
| Context switches of the store's threads | | 7.6 | 2.8 |
| Context switches of all threads | | 19 | 12 |
| System calls that write | | 4.3 | 2.8 |
| Compressions | 0.7, with a dictionary for the cluster | 2.1 | 2.1 |
| Look-ups in RocksDB, each of a header and a row | 1 | 3.1: the leader's, and 0.7 on each member | 3.1 |
| Analyses of the replaced version | 0.7 | Up to 1.4: the leader's and the owner's | The same |
| Listings added to a delta | 2.1 | 2.1 | 2.1 |
| Listings written to backups | 0 | 1.7 | 0.55 |

Warm, all of that is about 1 ms, as a load shows. We measured 6.5. No step is done many times too often, but each is three to eight times slower than in a load, because its code and data have left the caches.
Compressing a listing takes 29 µs in a loop. After a sweep of the caches it takes 300 µs, and each of the next four 140.

## The profile

It has 50 bulks a second. Figures are µs a write, as the median of the turns.

| Threads | Before | After | What is left, in % of all the server's samples |
|---|--:|--:|---|
| Store | 2,060 | 1,380 | zstd 7.4, reading replaced listings 3.7, RocksDB's writes 3.4, syncs 1.7 |
| Network | 960 | 860 | |
| Indexer and its helper | 850 | 650 | Inverting 2.5, adding 2.5, views and publishing 1.4 |
| Reads | 600 | 640 | Reading 2.6, analysing the replaced version 2.2, admitting 1.6 |
| Word counts and their analysis | 590 | 510 | Analysing the replaced version 1.9 |
| Replication's loop | 370 | 280 | |
| **All steady threads** | **5,750** | **4,570** | |
| Folds and backups, over five minutes | 590 | 420 | |

Rewriting blobs and compacting keys took 5% in one window of 150 s, at a low priority.

## What each change gains by itself

| Change | Off | On |
|---|---|---|
| [A beat for syncs](../docs/storage.md#shared-syncs): steady threads, 50 bulks a second | 5,801; 5,778; 5,839 | 5,203; 4,792; 4,876 |
| The same, in an earlier run. Its first turn had full cores, which batch by themselves. | 5,033; 5,748; 5,753 | 5,005; 4,536; 4,663 |
| With timed edits and the leaders' beat: 20 bulks and 200 searches a second | 6,058; 5,984; 5,671 | 5,629; 6,023; 5,155 |
| A few listings are indexed on one thread: context switches | 12.9; 13.1; 12.6 | 12.1; 11.6; 13.4 |
| The same: the indexer's own switches, without its helper's 0.4 | 1.1; 1.1; 1.0 | 0.8; 0.8; 0.8 |
| Backups grow with the square of the rate: their µs | 229; 204; 205 | 37; 35; 37 |
| The base that a full delta leaves is not folded again: µs of the served shelf's small folds | 82; 176; 128 | 64; 44; 62 |

Indexing on one thread gained no CPU that these runs can show. For the last two rows, each server had one setting for about five minutes and then the other.
With timed edits, the first two changes together took 10 bulks a second from 4,471, 4,660 and 4,724 to 4,351, 4,282 and 3,845.
On a later build with 60,000 listings, still compiling, they took 20 bulks a second from 5,146, 5,234 and 5,769 to 5,465, 4,890 and 5,051.

The beat gains less beside timed edits, since a leader renews its promise while an edit waits for its sync. The network's thread then takes about 150 µs more, against the store's 300 less.

### Which beat

| Design | The store's threads, µs | Verdict |
|---|--:|---|
| None | 1,970 to 2,150 | |
| Write at once, and sync every 20 ms | 1,950 | Compressing and writing still start cold, and the sync needs a second thread. |
| Write, apply and sync every 20 ms; every 40 ms | 1,400; 1,090 | Members would index an edit up to a beat apart, and searches wait for the last. |
| **Hold only the entries, for a beat of 40 ms on the wall clock** | 1,350 to 1,480 | Chosen. Commits then come together, so applying is batched without waiting. |
| That, and hold applying for 20 ms; for 40 ms | 1,340; 1,240 | At most 3% of the whole, for the same wait of searches |

## What it costs

| | Off | On |
|---|---|---|
| A lone edit's p50 on this busy machine, ms | 21.5; 16.9; 17.2 | 18.2; 17.1; 16.2 |
| One client that waits for each answer, writes/s | 62; 81; 86 | 84; 88; 68 |
| **Eight such clients**, writes/s | 286; 250; 334 | 215; 213; 214 |
| Search p50 beside 20 bulks a second, on full cores, ms | 52; 41; 25 | 48; 33; 11 |
| A load of 60,000 listings, listings/s | 2,024; 1,884; 1,996 | 2,091; 2,524; 2,025 |

A server cannot tell a few clients that wait for their answers from a stream that does not. So it beats only while its cores are busy, and such clients then get 25 requests a second each.

A restart under these writes indexes more listings again, since backups are rarer: on average about 2,000 served ones in place of 500, and most of each standby delta. That was not timed.

## What failed

| Tried | Result |
|---|---|
| zstd's `prefetchCDictTables`; copying the dictionary's tables | The next four listings took 124 and 145 µs in place of 154, and the first no less. Neither is in the Java binding. |
| Smaller tables for zstd, of 2^14 entries | 30% less, or 2% of a write, for 4 to 5% more disk |
| zstd's level 1 | 65% less, or 5% of a write, for 13 to 27% more disk |
| Huge pages for RocksDB and zstd (`glibc.malloc.hugetlb=1`), on one server of three | No difference. We had expected misses of the TLB to be dear in a virtual machine. |
| Letting the optimizing compiler have the write path, on one server of three | The loop took 18% less and the network 8%, or 3% in all, after minutes of compiling. |

We had taken the syncs for the store's main cost. They were a sixth of its time, and most of the beat's gain is in the steps around them.
One sync for the log and `SYNCED` was therefore not reconsidered. [The 7% of the recent fixes](cost-of-the-fixes-in-0.4.0.md) is a cost of searches, and was not looked into here.

## What stands in the way

The profile is flat now. The largest parts that could still go each need another format or message:

| Part | % | Would need |
|---|--:|---|
| Two of three compressions | 5 | [A dictionary for the cluster](source-compression.md#where-a-dictionary-lives) |
| The followers' reads of a replaced listing | 3 | Sending it, though a member would then not notice that its copy lacks it |
| The owner's analysis of the replaced version | 2 | Sending its words with the entry |
| Inverting standby listings as they come | 2 | Leaving that to the first cover, which is a search that is late already |
