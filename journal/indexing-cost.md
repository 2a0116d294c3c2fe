# The cost of indexing and merging

## The problem

The first version loaded 3,500 listings a second on 12 cores, and OpenSearch 6,836. In a load of three
servers, a copy cost 1,020 µs of CPU: 396 in the indexing thread, 185 in merges (already with the smaller
tiers below), 120 in the JIT, and 320 in the record store, word counts and messages. So even free indexing
would not have reached 1.5 times OpenSearch.

The tables are from `IndexBenchmark`, one run each, on an overloaded 32-core machine. The runs of a table
were made at the same time.

## Segment policy

A load of 200,000 with a refresh every 500 listings, and then 700 writes a second.

| Smallest tier, segments a tier, deleted share | Merge µs per loaded listing | Segments | Merge ms per 750 ms | Search µs |
|---|---|---|---|---|
| 16 MiB, 8, 20% (Lucene's default, bdebb94) | 308 | 11 | 151 | 211 |
| 1 MiB, 12, 40% | 170 | 26 | 67 | 230 |
| 1 MiB, 24, 50% | 160 | 55 | 76 | 226 |

The kernel hardly notices segments, as they matter only for a term's first use. So the smallest tier is
1 MiB. Serving keeps 8 a tier and 33% deleted, and standby 12 and 50%. Small segments were first kept on
the heap (`NRTCachingDirectory`); mapped files searched faster, 134 against 150 µs, and refreshed no slower.

## Inverting

Lucene's `IndexWriter` spent half of the thread's time threading tokens into per-term lists. A batch logs
tokens, inverts them with a counting sort, and hands Lucene the finished segment (58745e7).

| µs per listing, merges included | A segment every 500 | Every 2,400 |
|---|---|---|
| `IndexWriter` | 531 | 466 |
| Batch | 486 | 339 |

The guess was that the batch would save 150 µs by itself. It saved 45, and in a shorter run nothing (565
against 550). A segment of 500 listings has few postings per term, so writing it costs by the term. Larger
segments alone were a second wrong guess: never refreshing left the writer's own cost where it was (459
against 454), and saved only merges.

Together they pay. So refreshes are deferred while a heavy load goes unsearched, as OpenSearch does for
an idle shard, and batches are used only from 400 listings a refresh. A search ends the deferral and waits
for the refresh, so it sees all that it would have seen.

In the same load of three servers, shortened to 360,000 listings, a copy then cost 667 µs, of which 360
were indexing and merging. Others' changes landed in between, so only that part is due to this.

## Under searches

At 700 writes a second on the serving index, a write cost 144 µs to index, 138 to refresh and 128 to
merge, and a search rose from about 130 to 230 µs. That was before batches, with 2,000 searches a second.

## Not done

Indexing uses one thread a server. More would shorten a rebuild on a machine with spare cores, but each
thread makes its own small segments, which costs more per listing where cores are what is short.
