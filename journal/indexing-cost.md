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

## Larger batches

The load was still slower than OpenSearch's: 6,024 against 6,836 a second on 12 cores. Four servers on four
cores showed where 300,000 listings went: 129 s in the indexing thread, about 170 s in merge threads, 108 s
in the JIT, 51 s in word counts and 160 s in everything else that a server does.

Three designs would have avoided the work, and none was built. Leaving the standby index until after the
load only moves its cost out of the measurement. A postings format of our own would make merging a copy
of bytes, but would need its own skip lists and term dictionary. Shipping one copy's segments fails because
no two servers hold the same set of listings.

Instead, the profile said that a segment of 2,400 listings still costs mostly by the term: numbering,
sorting and writing some 100,000 of them. The batch was that small because a token took 20 bytes. As a term
number and a place within a run it takes 8, so about 10,000 listings fit in 46 MiB (e2eed9d).

| `IndexBenchmark --load-batch 200000`, µs per listing | Indexing thread | Writing segments, and merges |
|---|---|---|
| Batches of 2,400 | 128 | 128 |
| Batches of 10,000 | 67, 54 | 41, 35 |

The second row leaves out about 15 µs on the thread that inverts a full batch. That thread exists because
every bulk request waits for every server, so with a dozen of them one would always be stalled in a flush.
Segments of that size need no merging during the load at all. Smaller changes that came from the profile:

- A new listing no longer deletes its id from every segment first.
- Looking up a term is a cache miss. Reading 64 cells in a loop with no branch overlaps them, and took
  the lookup from 54% to 34% of the indexing thread (32494c2).
- Word counts kept two hash tables a word, and made a string of each. They now number words once and keep
  a byte a group. That saved about 35 MB, but much less time than we guessed, 170 µs falling to 120, as
  the misses remained. Looking a listing's words up together brought it to 74 (f5b5372).

| `bin/compare evenkeel:N --cores 4 --load-only`, one run each | Servers, listings | A second, from a cold start | Once warm |
|---|---|---|---|
| Before | 4, 300,000 | 1,745 | 2,100 |
| Large batches | 4, 400,000 | 3,337, 3,085, 2,984 | 3,700 to 4,700 |
| The same | 3, 600,000 | 3,772, and 2,333 | 5,100 |
| With word counts, and less inlining in the JIT | 3, 600,000 | 4,807 | 5,700 |
| As released | 4, 300,000 | 3,936, 4,060, and 995 | 5,200 |

Compilers and tests shared those cores throughout, 200 other servers did during the run at 2,333, and
the load average reached 370 during the one at 995. The run at 4,807 took 840 µs of CPU a listing. Of that, indexing and merging on three copies were about 330, the
record store 120, the router 95, the JIT 80, word counts 75, messages 70 and garbage collection 50.

## What deferring got wrong

- **The standby index was left with its forty segments.** Each term that a cover lacked then took forty
  lookups. They are now merged once the load ends, one large merge at a time (1fbe14e). That is about 20 s
  of CPU a server which the load's time does not include.
- **`_refresh` did not end the deferral**, so term statistics were recounted from an old reader (85579c0).
- **The threshold was set twice.** At 150 copies a second for 10 s, a slow machine never reached it, and so
  paid most for small segments. At 25, an ordinary rate of writes kept refreshes deferred for minutes, and
  on a third of a core the first searches took up to 34 s, with the kernel's own warming. It is now 100,
  and a batch also ends after 1.5 s of work (571ae18).

## Under searches

At 20 writes a second, a third of a refresh went to creating and deleting the twenty files that Lucene
then copies into one. Those are now made on the heap, and only the compound file goes to disk. With the
kernel's own savings, a lone write with `refresh=true` fell from 25 ms to 13.

Batches pay from fewer listings than we had thought (a0b3e30). Milliseconds per refresh, merges included:

| Listings a refresh | `IndexWriter` | Batch |
|---|---|---|
| 166 | 103 | 82 |
| 333 | 105 | 91 |

Merges are half of what remains, at about 380 µs a write. Two ways to refresh less were weighed and left.
A second between refreshes would save about 2% of a server, out of the margin that keeps writes visible
within 2 s. Refreshing the standby index only for a cover would save about 5%, and add 15 ms to every hedge.

## One wrong answer, and its cause

After the load at 3,936, the cluster was restarted and `bench --workload write-heavy --rate 200` called one of
704 exactly checked answers wrong, in the first 20 s. Only the summary was kept. It did not come again in 18,000
checks. We suspected the batches, and compared every term and position of 900,000 documents with the corpus.
All agreed. We then suspected ranking without statistics. Both guesses were wrong.

We repeated that run from one saved load, with `--sample 1500` and cores shared with other work, so that
the indexes trailed the writes by as much as they may.

| Commit | Runs | Checked exactly | Wrong |
|---|---|---|---|
| 0e74a33, as in that run | 4 | 13,423 | 2, in two runs |
| ccb903a | 3 | 9,047 | 0 |

Both were second pages in date order, whose first hit was too new. The listing had just been posted again.
The index still had it on page two, the record store gave its new date, and the router sorted it within the
page, though it now belonged on page one. A restart only widens the gap between a write and its indexing.
f6ce1ca had fixed this meanwhile, on a reading of `Page`.

Two against none proves little, so we provoked it: edit a listing of page two to be the newest, and ask for
page two at once. At 0e74a33 it was shown there 100 times in 100, and at ccb903a never. `PageTest` holds the case.
The first answer's own text is lost, so that it was the same is an inference from the same run failing so twice.

The hunt found one more way to rank wrongly. A new router that got no statistics in 6 s, as from a frozen root,
weighed all words alike. It now waits, and fails with a 503 in the end (eb6b375).

## Not done

A rebuild scans and analyses on one thread, while others invert and write. It took 86 s for 400,000
listings in a new process, of which a third of the CPU was the JIT. More threads would help only a machine
with cores to spare.
