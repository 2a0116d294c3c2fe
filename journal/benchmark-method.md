# The benchmark's corpus and method

The project's one number is complete, correct searches per second per core with p99 under 100 ms.
Whoever writes the benchmark can bend that number, so the corpus and the mix were fixed before
Evenkeel could answer a search, and the tool was developed against OpenSearch. That was
[not enough](#searches-from-the-listings-own-text), and figures from before `cbebede` are of the first mix. docs/bench.md is the
manual. The runs below explain choices; the current figures are in docs/performance.md.

## The corpus

Real listings were too few (2,761 distinct) for 2.4M, let alone 400M, and copies of them would have a
tiny vocabulary. So a listing is a pure function of seed, number and revision. Any machine can make
its share, and the checker can remake a hit in microseconds rather than store the corpus.

| Share of listings with the word at rank | 1 | 10 | 100 | 1,000 | 5,000 | Top-5,000 words per listing |
|---|---|---|---|---|---|---|
| 23,966 real listings, from the design's study | 99.6% | 91% | 31% | 5.1% | 0.39% | 210 |
| 100,000 generated descriptions | 100% | 89% | 26% | 3.6% | 0.83% | 185 |

The generated tail is a little fatter. A listing takes 5 to 8 µs to make, and about 17 µs with its
JSON. The first JSON writer, a `ByteBuffer` and one array per word, took 34 to 39 µs in all.

The shares of the search mix are a model's judgement of how job boards are used. No query log was at
hand. Drawing query words from the text's own Zipf curve, as the simple mix does, makes "the" and
"and" the commonest searches. The full mix takes most from titles, or adds a rare word.

To never repeat a search, the obvious way is to skip those already sent. It was rejected on paper:
popular shapes run out first, so the mix would drift, and further for the faster engine. Each search
is nudged by an amount derived from its number instead. The price is an extra date bound on the
quarter of searches that have no radius.

## Searches from the listings' own text

The first mix flattered the product. Its words were 200 occupations and their skills, its phrases 240, and its radii a menu around
cities. The kernel of 0.1.0 was a cache, and all of that fitted in it: `bench` gave 1,946 to 3,215 searches/s and 8x OpenSearch. A second
workload, written apart from the product, made searches from the listings' text and gave 0, 585 and 915, or 2x. Our wrong
guess was that `unrepeated` covered this. It made every *search* new, but left every *word and phrase* old, and those were what was cached.

Now a search picks one listing and takes its words, phrases and place from it. The tail of the searches is then the tail
of the corpus, whatever the corpus is, and the same code serves real files. Of a million searches 5% are repeats, where 21% were, and 87% of
phrases are new.

The test of the new mix was set beforehand: 0.1.0 must do no better on it than on the second workload. It passed at the first try,
and was frozen at `cbebede` with a checksum in `CorpusTest`. Seed 1000, 2.4M listings, 240 writes/s, 12 cores of an otherwise idle
32-core AMD EPYC machine, three alternating rounds of `bin/compare` with 20 s steps:

| | 0.1.0, 12 servers | OpenSearch 3.5, 3 shards |
|---|---|---|
| Searches/s with p99 under 100 ms | 519, 437, 623 | 269, 339, 284 |
| The second workload gave | 0, 585, 915 | 234, 292, 292 |
| Flat out | 878, 629, 1,209 | 778, 699, 671 |
| Load, listings/s | 10,261 | 7,947 |
| Correct searches/s in the 30 s after the load | 1 of 300 | 102 of 150 |
| The same after a restart | 1, 4, 0 of 300 | 148, 148, 137 of 150, with p99 of 2 to 10 s |
| Seconds from a restart to green | 52, 48, 46 | 15, 15, 14 |
| The largest node, MiB resident | 1,112, 1,021, 1,058 | 10,085, 10,186, 10,248 |

One weakness is known. Made-up words are drawn independently, so a phrase of four words or more seldom matches beyond
its own listing and that listing's near-copies. It costs an engine candidates to reject, but few hits. Real text has both.

### Real files

Sending a file's rows as they are would need a checker that knows every field type and analyzer. Instead a file gives only
titles and descriptions, reduced to words that any standard analyzer keeps whole, and everything else is made up as before. So the one
checker still judges every answer. The price is that punctuation, markup and the file's own facets are not exercised. On 15,000 listings
made from 2,108 New York City postings, it rejected none of 2,550 answers of 0.1.0 and 972 of OpenSearch that it checked exactly.

### The first seconds

A benchmark that warms up for minutes hid that 0.1.0 answers almost nothing after a load or a restart. But a cold `bench` is slow
too, and would blame the cluster. Warming it on the cluster would warm both, so it rehearses against a stand-in server in its own
process, before the load or while the cluster starts. `bin/compare` restarts each engine in every round again, and pays for that
with a warm-up in every round.

## Checking under writes

Pausing writes to check would miss the bugs that matter, and a second index in the checker would
share Lucene's mistakes and compete for CPU. Instead each listing carries the number of the write
that made it. A hit then names its own text, and a ledger of send and acknowledgement times bounds
what a search may have seen. The same number is the write's external version, so resending is safe,
and a later run finds its place in the stream by asking for the highest one.

The first run against OpenSearch (12 shards) checked 1,548 answers exactly and called one wrong. The
checker was at fault. For a word in nearly every listing, BM25's weight is almost zero and differs
several-fold between shards, so a relative tolerance means nothing. An absolute 0.02 was added. The
next run (3 shards) checked 8,892 and rejected none.

Its first finding in Evenkeel was that after an index was deleted and created again, servers refused
most shares for good.

## Finding the peak

The first guess was that a minute of flat-out searching warms a JVM. It does not when the JVM has two
saturated cores, because the compiler competes with the search threads. Four minutes after starting,
an OpenSearch node's C2 thread had used 116 s of CPU and was still busy. The first workload measured 5
searches/s, and a near-identical one right after it 25. That would have flattered Evenkeel fivefold.
Three changes followed:

- `bin/compare` warms both engines on every core before it pins them.
- The warm-up goes on while the rate still climbs by 7% a round.
- The rate above the peak had to break twice. In the next run plain bisection would have stopped at 38
  searches/s; the second try passed, and the search went on to 124.

The same cost shows in `demo`. Ten JVMs on two busy cores took 3:13 with the optimizing compiler and
1:16 without it.

### Short steps, then whole steps

The first search bracketed the peak with steps of 5 to 10 s, and confirmed it with a long one (last at
`3de0f46`). We thought short steps would save time. They did the opposite. One collection or merge fails
a short step, and a lucky one passes a rate that no long step holds. So the long steps then walked down
from too high, a search took over 100 s, and many were cut off unconfirmed. `bin/compare` also restarted
each engine for each run, which left OpenSearch cold.

| Commit, seed | Searches/s with p99 under 100 ms | Evenkeel | OpenSearch |
|---|---|---|---|
| `d6be121`, 41 | Job, 3 shards | 1,492*, 1,408, 1,702* | 214*, 195*, 100 |
| `423736f`, 77 | Job | 1,993, 2,179, 1,440 | Load cut off by our time limit |
| | No search repeated | 899, 1,918, unfinished | |
| | 4 writes per 3 searches | 755*, all unfinished | |

\* A short step that no long one confirmed.

Now every step is long, but ends the moment that it cannot hold. Too high a rate costs 1 to 4 s, so the
search works down, and only one or two steps run their whole time. The engines then stayed up between rounds.
At `ce08a44`, with seed 211 and 20 s steps on a machine that ran nothing else, all twelve searches finished:

| Searches/s, and flat out in brackets | Evenkeel | OpenSearch |
|---|---|---|
| Job, 12 shards | 1,892 (2,931) | 76 (247) |
| No search repeated | 1,602 (2,979) | 38 (246) |
| 4 writes per 3 searches | 1,055 (1,766) | 55 (187) |
| Job, 3 shards, three rounds | 2,452, 2,446, 1,544 (3,286, 3,277, 2,420) | 183, 232, 176 (521, 540, 391) |
| Bulk load, listings/s | 6,655, 7,042 | 6,721 with 12 shards, 6,799 with 3 |

In the third round both engines lost a quarter of their flat-out rate together, which points to the host.
That is the reason to alternate.

The flat-out rate used to stop its clock before the last 128 searches were answered. At 200 searches/s
and 4 s rounds that overstates it by a sixth, so the clock now runs until they are in.

## Tuning OpenSearch

A ratio of 25 to 42 made us doubt the peer. With 12 shards it broke the limit at a third of its flat-out
rate, and had 6 cores busy at 38 searches/s. We tried three changes, each on top of the last, one round each:

| Change | Held | Flat out | Cores busy when it held |
|---|---|---|---|
| As loaded, with its merges done: 10 segments a copy | 76 | 247 | 8.1 |
| Merged to one segment, and restarted | 62 | 190 | 5.9 |
| Eager global ordinals for the 20,000 employers | 57 | 199 | 4.4 |
| Three segments a tier | 94 | 352 | 5.6 |

The rounds cannot tell the last change from the passing of time: the JVMs were still warming, and the host
was busy. We kept all three, as the best figure came with them, and lengthened the warm-up. They are applied
after the timed load, which they would slow. A forced merge flatters OpenSearch somewhat, since ongoing
writes undo it within hours.

It mattered. In the final runs the tuned peer held 96 to 131 searches/s with 12 shards, against 76, and 88 to
108 with no repeats, against 38.

## Earlier figures for Evenkeel alone

At `457aa13`, with seed 93, in single 16 s runs on a busy machine. The peak was 1,927 searches/s.

| Measure | Figure |
|---|---|
| p99 at 1,350 searches/s: healthy, a server frozen, a server killed | 44 and 61 ms, 162 ms, 247 ms with 52 shed |
| Offered 3,850 searches/s | 3,251 answered, with a p99 of 260 ms |
| A server's CPU per search at the peak: job, simple | 343 µs, 451 µs |
| The router's CPU per search at the peak | 719 µs |
| A server's resident size | 1.23 to 1.45 GB |
| A server's threads at 1,350 searches/s | Searches 43%, network 13%, confirming hits 12%, indexing 12%, JIT 9%, replication 4%, the rest 7% |
| Bulk load at `423736f`, against OpenSearch's | 6,024 and 6,836 listings/s |

## The load generator

At 30,000 searches/s the generator is a bottleneck of its own. A profile of the rehearsal put 61% of its time in remaking
the ten hits' listings, and 40% in Zipf draws alone. Three changes followed:

- Searches are made on the client's network threads, and the one thread that keeps the schedule only hands out numbers.
- A description is made only when a check reads it. A hit that matches by its title, or a search without words, needs none.
- The Zipf draw has no branch, so that its cache misses overlap.

The last two together took a search from about 540 µs to 210 on a crowded machine. We did not time them apart, and the crowding varied.
On an idle one, the rehearsal sends and checks 70,000 to 97,000 searches/s on 11 to 12 cores, stand-in included. That is about 140 µs each, or four
cores for 30,000/s, with ten hits to check in every answer. Checking only a sample of answers would be cheaper, but a rare wrong hit is what it is for.

Flat out used to mean 128 searches in flight, which cannot fill an engine that answers in batches. It is now 50 ms of searches, if that is more.

## A quiet machine and a busy one

The comparison ran at `346cc23` on a machine that did nothing else, and at `eb399fb` with its other 16 cores busy. The second
looked like a loss of a quarter to two fifths. Medians of three, in searches a second with p99 under 100 ms:

| | Quiet, `346cc23` | OpenSearch | Busy, `eb399fb` | OpenSearch |
|---|---|---|---|---|
| Job mix | 3,317 | 104 | 2,564 | 78 |
| No search repeated | 3,009 | 97 | 1,792 | 64 |
| 4 writes per 3 searches | 1,235 | 123 | 843 | 76 |
| A server's µs per search, job and simple | 166, 173 | | 233, 303 | |
| Load, listings a second | 9,054, 10,983 | 6,188 (12 shards) | 9,588 | 8,405 (3 shards) |

We suspected the waits for balance, which look at every write, and the collector's new options. So the two commits took turns
on three cores, with three servers of 80,000 listings, at 512 searches a second. A server's µs per search:

| Round | Job, new | Job, old | Write-heavy, new | Write-heavy, old |
|---|---|---|---|---|
| 1 | 552 | 597 | 1,599 | 1,586 |
| 2 | 626 | 451 | 1,370 | 979 |
| 3 | 413 | 556 | 927 | 1,184 |

The same build varies by half, and neither is ahead. OpenSearch's rates in the first table fell by as much, so the machine
probably explains most of the loss. This is too noisy to rule out a smaller one, and there are two signs of it. The collector's share rose from 6% to 11%, which is the price of
[a smaller heap](server-memory.md). And flat out, the ratio fell from 13x to 11x on the job mix, and from 9.0x to 6.5x under heavy writes.

A comparison with the first version at 800,000 listings broke off in its second round, because one of that version's servers had
exited. Its log was deleted with its data, and the disk had been nearly full. Before that, this build held 1,793 and 889 searches
a second, and the first version 134.

## The first comparisons with the kernel as the index

These were the published figures before `5bce0ca8`. No answer of Evenkeel's was wrong, stale or partial, and over 2,000 were checked exactly.

### Their method

- There are 2.4M listings of 400 words in three copies, the `job` mix, and 240 writes a second. Of Evenkeel's searches at the peak, 3 to 5% were repeats.
- An engine's processes share 12 cores of an otherwise idle 32-core AMD EPYC virtual machine, and `bench` has the rest.
- Evenkeel has 12 servers, a router and three coordinators, with default settings. OpenSearch 3.5 has three nodes and three shards, [tuned](../docs/bench.md#comparing-with-opensearch).
- Engines take turns, and each run begins with a restart. A rate must hold for 15 s, and is found to within 8%. The seeds were not used for tuning.
- Evenkeel's data was on disk. The other engine's was in a memory file system, which favours it, above all in a restart.
- CPU is each process's whole time at the peak, with its writes and background work. Resident sizes include mapped files.

Every run is listed, in order. These commands repeat the two comparisons, with the longer of the two sides' warm-ups for both:

```sh
steps="--seconds 15 --sample 50 --warm-up 6"
bin/compare opensearch,evenkeel=8000 --peer ./opensearch-cluster --seed 1004 --quick-load --warm-up 60 -- $steps
bin/compare evenkeel@47c6f86,evenkeel=8000 --seed 1001 --warm-up 40 -- $steps
```

### Against OpenSearch

Commit `1ef5f6b`, seed 1004. Evenkeel warmed up for 10 s after its first 30 s, and OpenSearch for 60 s.

| | Evenkeel | OpenSearch |
|---|---|---|
| Searches/s, p99 under 100 ms | 8,003, 7,409, 7,399 | 355, 284, 312 |
| p50 ms at that rate | 47, 41, 39 | 13, 13, 13 |
| p99 ms at that rate | 90, 77, 70 | 99, 80, 81 |
| Searches/s flat out, over a few seconds | 5,880, 6,294, 5,363 | 699, 601, 544 |
| CPU per search, all processes, ms | 1.24, 1.24, 1.22 | 20.7, 23.9, 23.5 |
| Of that, each server, µs | 91, 91, 90 | |
| Of that, the router, µs | 139, 145, 134 | |
| Seconds from a restart to green | 105, 80, 59 | 15, 15, 15 |
| The largest node, MiB resident | 2,269, 2,536, 2,286 | 10,108, 10,157, 10,218 |
| All nodes, MiB resident | 27,177, 27,990, 26,060 | 30,094, 30,286, 30,468 |

The ratio of medians is 23.7x, and our worst run is 21x its best. Flat out the ratio is 9.8x, but the searches that `bench` then keeps
in flight are too few to fill Evenkeel. At Evenkeel's peak 9 to 10 of the 12 cores are busy, so the tail sets the limit before the CPU runs out.

### Against version 0.1.0

Commit `e7c2a4b`, seed 1001. Evenkeel warmed up for 15 s after its first 30 s, and 0.1.0 for 40 s.

| | Evenkeel | 0.1.0 |
|---|---|---|
| Searches/s, p99 under 100 ms | 7,613, 8,674, 8,288 | 457, 488, 562 |
| p50 ms at that rate | 43, 44, 42 | 11, 8, 13 |
| p99 ms at that rate | 81, 80, 77 | 93, 78, 80 |
| Searches/s flat out, over a few seconds | 5,596, 5,718, 5,374 | 1,042, 1,192, 762 |
| Each server's CPU per search, µs | 93, 81, 82 | 1,413, 1,134, 1,187 |
| The router's, µs | 138, 129, 127 | 1,221, 1,078, 1,094 |
| Seconds from a restart to green | 79, 77, 62 | 57, 46, 46 |
| The largest server, MiB resident | 2,584, 2,733, 2,552 | 1,015, 1,054, 1,068 |

The ratio of medians is 17x, and our worst run is 13.5x its best. A restart is slower than in 0.1.0, and a server holds more memory.

### The first 30 seconds

`bench` offers 4,000 searches a second from the moment that the cluster is green.

| After | Correct searches/s | p99 s | Refused with 429, of 120,287 |
|---|---|---|---|
| The load, at `e7c2a4b` | 2,970 | 1.4 | 31,194 |
| A restart, at `e7c2a4b` | 3,064, 3,241, 2,999 | 2.9, 3.0, 3.4 | 28,378, 23,064, 30,310 |
| A restart, at `1ef5f6b` | 3,266, 3,267, 3,242 | 2.8, 5.1, 3.9 | 22,293, 22,281, 23,025 |

In the last row each second's p99 stays under 150 ms from the tenth second on. In [an earlier run](#searches-from-the-listings-own-text),
0.1.0 answered 0 to 4 of 300 a second after a restart, and OpenSearch 137 to 148 of 150.

### Bulk load

From a cold start on 12 cores, `e7c2a4b` loaded 10,358 listings a second. In that earlier run, with seed 1000, 0.1.0 loaded 10,261 and
OpenSearch 7,947. Each ran once, so the ratios are rough. The loaded data takes 38 GB of disk at `1ef5f6b`.

## The comparison at `5bce0ca8`

`bench` found no wrong, stale or partial answer in 3.2M, of which 1,612 were checked exactly.

| Measure | Goal | Median | |
|---|---|---|---|
| Searches a second | 10,000 | 8,319 | Missed |
| Against OpenSearch with 3 shards | 25x | 25.4x; 16x to 28x by round | Met, within the noise |
| A server's whole CPU per search, at 30,000/s | 33 µs | 61 µs | Missed |
| Searches that never repeat, against the everyday mix | 1.3x | 1.03x, in the kernel | Met |
| The first 30 s after a restart | Half the peak, p99 under 100 ms | 4,813/s, p99 1.2 s | Missed |
| The same after a load | The same | 820/s, p99 2.8 s | Missed |
| One server's restart, until green | 10 s | 9.8 s | Met, barely |
| Bulk load, three copies | 2x OpenSearch | 1.13x | Missed |
| A server's CPU for 20 writes/s; idle | 4%; 1% | 10.9%; 2.0% | Missed |
| A server's resident size | 2 GiB | 1,964 MiB | Met |

A cover's first cost and an hour at 70% of the peak were not measured in these runs.

Commit `5bce0ca8`, on a 32-core AMD EPYC virtual machine, with a seed not used for tuning. Listings have 400 words, and 240 are written a second.
Evenkeel has 12 servers, a router, three coordinators and default settings. OpenSearch 3.5 has three [tuned](../docs/bench.md#comparing-with-opensearch) nodes,
and a memory file system, which favours it. The engines take turns on 12 cores, and a rate must hold for 15 s.

```sh
bin/compare opensearch,evenkeel=11000 --peer ./opensearch-cluster --seed 1006 \
  --warm-up 60 -- --seconds 15 --sample 50 --warm-up 6   # Evenkeel had --warm-up 10
```

| Every run, in order | Evenkeel | OpenSearch |
|---|---|---|
| Searches/s | 8,613, 5,585, 8,319 | 313, 356, 328 |
| p50 ms | 46, 31, 47 | 11, 13, 14 |
| p99 ms | 84, 58, 85 | 89, 99, 98 |
| Write p99 ms | 64, 70, 84 | 38, 40, 56 |
| Searches/s flat out, with too few in flight to fill Evenkeel | 4,903, 4,793, 4,498 | 726, 663, 672 |
| CPU per search, ms | 1.09, 1.43, 1.19 | 21.5, 21.1, 23.0 |
| Of that, each server, µs | 80, 106, 88 | |
| Of that, the router, µs | 121, 146, 131 | |
| The largest node, MiB with mapped files | 1,939, 1,964, 1,994 | 10,098, 10,141, 10,207 |
| Seconds from restarting every node to a complete answer | 12, 13, 15 | 14, 15, 15 |
| The same, to green | 34, 35, 36 | 14, 15, 16 |
| Correct searches/s in the next 30 s | 4,815, 4,687, 4,813 of 5,500 | 148, 148, 130 of 150 |
| Their p99, s | 0.7, 1.3, 1.2 | 2.7, 4.1, 10 |
| Load, listings/s | 6,958 | 6,177 |
| Correct searches/s in the next 30 s | 820 of 5,500 | 37 of 150 |
| Write p99 then, s | 6.0 | 5.3 |

Evenkeel refused its missing searches with 429. The two loads ran once, at the same time on separate cores, which
[seems to have slowed both](#loading-both-engines-at-once).

Each round ended by stopping one server at 70% of its peak, and running `up`. Green took 9.8, 7.9 and 10.0 s.
Over those 28 s search p99 was 473, 78 and 380 ms, and the first round refused 1% of searches.

## Loading both engines at once

At `5bce0ca8` the two engines loaded at the same time, on separate cores, to save five minutes. Separate cores did not keep them apart:
Evenkeel loaded 6,958 listings a second where earlier commits had loaded 9,316 to 10,358 alone, and OpenSearch 6,177 where it had loaded 7,947.
So those rates are low, and a slower load at that commit is not ruled out.

OpenSearch was still loading during Evenkeel's first 30 s. Of 5,500 searches a second, 820 were answered and the rest refused, and write p99 was 6 s.
That was not traced. The other commits' [write p99 after a load](write-cost.md#twenty-writes-a-second-and-none) was 648 and 1,377 ms.

The second round's peak, 5,585, was two thirds of the others'. It held with a p99 of 58 ms and four cores idle, so stalls in the
steps above it are the likely cause. Those steps' output was not kept.

A loop that asked for `_count` timed the first complete answer after each restart. The router's slow log had two partial answers, where `bench`
saw none in 3.2M. They were probably that loop's, from before every server was up, but the log was not kept to prove it.

## `9936a04` against `d0e3946`

The two took turns on a 32-core AMD EPYC virtual machine, with 6 servers and 120,000 listings.
Each run was `bench --listings 120000 --seed 1000 --flat-out --warm-up 15`, and then 1,000 single writes and edits from one connection.

| Measure | `d0e3946`, three runs | `9936a04`, three runs |
|---|---|---|
| Searches a second, flat out | 22,782; 23,625; 22,650 | 17,526; 18,836; 19,987 |
| Their p99, in ms | 52; 54; 55 | 57; 54; 56 |
| CPU for each, in µs | 268; 281; 288 | 356; 322; 305 |
| Bulk load, listings a second | 5,905; 7,004; 7,521 | 5,277; 5,515; 5,589 |
| A new listing, median ms | 3.8; 4.5; 3.8 | 4.8; 4.9; 4.3 |
| An edit, median ms | 3.9; 4.8; 3.7 | 5.7; 5.6; 5.2 |
| An edit, p99 ms | 20; 23; 18 | 42; 39; 40 |

By the medians, a load is 21% slower. A new listing takes 1 ms more, and an edit 1.7 ms more and twice as long at p99. There are 17% fewer searches a second, each with 15% more CPU.

## The comparison at `d1b97dc5`

The method is that of [Performance](earlier-timings.md#against-opensearch), with seed 4103 and a guess of 12,000 for Evenkeel.

| Measure | Evenkeel | OpenSearch |
|---|---|---|
| Searches/s | 12,976; 9,536; 8,197 | 358; 358; 279 |
| p50 ms | 29; 20; 23 | 11; 13; 12 |
| p99 ms | 92; 64; 75 | 70; 94; 83 |
| Write p99 ms | 119; 71; 82 | 32; 44; 39 |
| Cores busy | 10.6; 10.0; 10.0 | 6.7; 7.7; 6.6 |
| CPU per search, µs | 819; 1,045; 1,221 | 18,691; 21,497; 23,714 |
| Of that, each server | 56; 73; 84 | |
| Of that, the router | 130; 155; 192 | |
| Searches/s flat out, with no limit on p99 | 15,263; 10,439; 8,973 | 673; 730; 665 |
| The largest data node, MiB with mapped files | 2,788; 2,691; 2,672 | 10,066; 10,097; 10,165 |
| All nodes, MiB | 33,353; 31,505; 30,873 | 30,111; 30,200; 30,349 |
| Files, GiB | 40 | 21 |
| Seconds from restarting every node to green | 73; 40; 37 | 13; 14; 17 |
| Correct searches/s in the next 10 s | 2,353; 3,007; 3,349 of 6,010 | 151; 151; 118 of 151 |
| Their p99, s | 1.3; 2.1; 2.3 | 5.3; 7.8; 10.0 |
| Load, once, both at the same time on all 32 cores, listings/s | 13,051 | 7,914 |
| Seconds that the machine's cores waited for its host | 2; 7; 55 | 0; 1; 9 |

The ratio of the median peaks is 27x, and 27x to 36x by round. OpenSearch reaches the limit on p99 with cores to spare, so the ratio is smaller by CPU per search (21x) and flat out (16x).
The host grew busier from round to round, and most in Evenkeel's last run.

The searches that Evenkeel did not answer after a restart were refused with 429. After its third restart OpenSearch refused 51, failed 246 and answered 36 in part.

## `50ab5310` against `c274654a`

`c274654a` and `50ab5310` took turns on the same kind of machine, the earlier one first. There are 800,000 listings, 80 writes a second and 4 servers on 4 cores.
A rate must hold for 10 s.

```sh
job="evenkeel:4=8000 --cores 4 --listings 800000 --seed 4104 --dir compare"   # and a --port for each checkout
bin/compare $job --quick-load --load-only
bin/compare $job --rounds 1 --keep --first 5 --warm-up 20 -- --seconds 10 --sample 30 --warm-up 5 --guess 8000
```

| Measure | `c274654a` | `50ab5310` |
|---|---|---|
| Searches/s | 1,462; 2,511; 5,882 | none; 12,682; 6,902 |
| p50 ms | 20; 19; 34 | none; 19; 16 |
| p99 ms | 67; 69; 89 | none; 66; 87 |
| Write p99 ms | 196; 155; 132 | none; 68; 117 |
| CPU per search, µs | 2,135; 1,282; 566 | none; 273; 512 |
| Of that, each server | 407; 244; 108 | none; 44; 92 |
| Of that, the router | 440; 271; 123 | none; 92; 132 |
| Searches/s flat out | 2,188; 2,621; 5,791 | none; 11,628; 8,377 |
| Wrong, stale or partial answers | 0; 0; 0 | none; 0; 0 |
| The largest server, MiB with mapped files | 2,387; 2,404; 2,390 | none; 3,074; 3,001 |
| Seconds from restarting every node to green | 99; 52; 38 | none; 47; 39 |
| Correct searches/s in the next 5 s, of 3,953 | 1,143; 3,950; 3,953 | none; 1,026; 2,083 |
| Their p99, s | 10.0; 8.7; 2.7 | none; 1.6; 1.6 |
| Load, once, both at the same time on all 32 cores, listings/s | 5,999 | 7,613 |
| Seconds that the machine's cores waited for its host | 154; 8; 0 | 28; 2; 1 |

The first run of `50ab5310` was stopped at a limit of 200 s and left no output, so whether it was slow or stuck is not known. The others took 102 to 194 s.

Both of the later build's peaks are above all of the earlier one's, but these runs do not give the size of the gain: one build's peaks differ fourfold.
In the last round, when the host was quietest, it was 1.2x, and 1.4x flat out.
The later build's servers are over 600 MiB larger, and after a restart it refuses searches that the earlier one answered late.

## The comparison at `768af47d`

The method is that of [Performance](earlier-timings.md#against-opensearch), with seed 4302. None of Evenkeel's 1.5M answers was wrong, stale or partial, and 150 were checked exactly.

| Measure | Evenkeel | OpenSearch |
|---|---|---|
| Searches/s | 14,812; 16,007; 14,812 | 260; 358; 326 |
| p50 ms | 25; 30; 23 | 12; 12; 13 |
| p99 ms | 56; 92; 67 | 90; 86; 79 |
| Write p99 ms | 71; 106; 66 | 36; 47; 33 |
| Cores busy | 10.2; 10.6; 10.1 | 6.2; 7.3; 7.4 |
| CPU per search, µs | 687; 660; 681 | 23,675; 20,486; 22,699 |
| Of that, each server | 46; 45; 46 | |
| Of that, the router | 127; 117; 123 | |
| Searches/s flat out, with no limit on p99 | 15,635; 15,426; 16,409 | 619; 693; 695 |
| The largest data node, MiB with mapped files | 2,846; 2,767; 2,881 | 10,040; 10,084; 10,118 |
| All nodes, MiB | 33,697; 32,017; 33,554 | 29,974; 29,994; 30,210 |
| Files, GiB | 41; 42; 42 | 21; 21; 21 |
| Seconds from restarting every node to green | 57; 36; 38 | 15; 14; 14 |
| Correct searches/s in the next 10 s | All 8,021 in each run | All 151 in each run |
| Their p99, s | 3.1; 1.1; 1.3 | 5.3; 4.6; 8.2 |
| Load, once, both at the same time on all 32 cores, listings/s | 11,874 | 8,109 |
| Seconds that the machine's cores waited for its host | 1; 1; 1 | 4; 1; 1 |

The ratio of the median peaks is 45x, and 45x to 57x by round. OpenSearch reaches the limit on p99 with cores to spare, so the ratio is smaller by CPU per search (33x) and flat out (23x).

The next comparison, at `030a920f`, gave 62x, but most of that rise is OpenSearch's lower median on a busier host. Evenkeel's median rose by one step of 8%, its flat-out
rate fell by as much, and the ranges of both overlap. The two commits never took turns, so no gain between them is shown. The later one sends longer frames to busy servers,
which may be why p50 at the peak went from 25 ms to 37.

## `1a5cfcac` against `c36a6b2d`

`c36a6b2d` and `1a5cfcac` took turns on the same kind of machine, the earlier one first, each with its own `bench`. There are 1.2M listings, 120 writes a second and 6 servers on 6 cores.

```sh
job="evenkeel:6=12000 --cores 6 --listings 1200000 --seed 4301 --dir compare"   # and a --port for each checkout
bin/compare $job --quick-load --load-only
bin/compare $job --rounds 1 --keep --first 10 --warm-up 40 -- --seconds 15 --sample 50 --warm-up 8 --guess 12000
```

| Measure | `c36a6b2d` | `1a5cfcac` |
|---|---|---|
| Searches/s | 13,945; 10,262; 11,055 | 15,110; 12,976; 11,999 |
| p50 ms | 23; 18; 16 | 21; 18; 17 |
| p99 ms | 74; 45; 43 | 86; 54; 76 |
| Write p99 ms | 62; 56; 64 | 79; 76; 117 |
| CPU per search, µs | 384; 496; 453 | 346; 379; 416 |
| Of that, each server | 47; 61; 56 | 41; 44; 50 |
| Of that, the router | 99; 123; 111 | 97; 111; 114 |
| Searches/s flat out | 13,232; 13,252; 14,204 | 14,342; 16,545; 15,286 |
| Wrong, stale or partial answers | 0; 0; 0 | 0; 0; 0 |
| The largest server, MiB with mapped files | 2,777; 2,604; 2,500 | 2,870; 2,686; 2,714 |
| Files, GiB | 20 | 22 |
| Seconds from restarting every node to green | 65; 39; 38 | 55; 37; 34 |
| Correct searches/s in the next 10 s, of 6,010 | 2,493; 2,799; 2,014 | 6,009; 6,009; 6,010 |
| Their p99, s | 1.2; 2.2; 2.0 | 1.3; 0.8; 1.2 |
| Load, once, both at the same time on all 32 cores, listings/s | 6,797 | 6,811 |
| Seconds that the machine's cores waited for its host | 1; 1; 2 | 1; 1; 1 |

The later build's median peak is 1.17x the earlier one's. It led in every round, but the ranges overlap, so that gain is not certain. Flat out it is 1.15x, and the ranges do not overlap.
After a restart it answers the searches that the earlier build refused with 429. Its router is no cheaper, its files are larger, and its writes are slower at its higher peak.

## `6a238c3f` against `ed300521`

The release `ed300521` and `6a238c3f` took turns on the same kind of machine, the release first, both under the later `bench`. There are 1.2M listings, 120 writes a second and 6 servers on 6 cores.

```sh
job="evenkeel:6@COMMIT=14000 --cores 6 --listings 1200000 --seed 5102 --dir compare"   # and a --port for each commit
bin/compare $job --quick-load --load-only
bin/compare $job --rounds 1 --keep --first 10 --warm-up 40 -- --seconds 15 --sample 50 --warm-up 8 --guess 14000
```

| Measure | `ed300521` | `6a238c3f` |
|---|---|---|
| Searches/s | 5,145; 5,986; 5,561 | 13,970; 16,285; 12,977 |
| p50 ms | 25; 30; 29 | 21; 29; 23 |
| p99 ms | 66; 99.6; 63 | 54; 87; 66 |
| Write p99 ms | 89; 107; 65 | 63; 81; 66 |
| CPU per search, µs | 823; 740; 774 | 344; 316; 382 |
| Of that, each server | 111; 100; 104 | 40; 37; 44 |
| Of that, the router | 147; 127; 140 | 103; 94; 113 |
| Searches/s flat out | 5,986; 6,118; 5,326 | 16,477; 13,421; 12,310 |
| Wrong, stale or partial answers | 0; 0; 0 | 0; 0; 0 |
| The largest server, MiB with mapped files | 1,932; 1,926; 1,899 | 2,838; 2,815; 2,858 |
| Files, GiB | 18 | 21 |
| Seconds from restarting every node to green | 43; 34; 38 | 60; 35; 38 |
| Correct searches/s in the next 10 s, of 7,007; the rest got a 429 | 865; 1,498; 1,471 | 4,105; 7,007; 7,007 |
| Their p99, s | 3.1; 2.0; 2.5 | 1.7; 0.9; 1.1 |
| Load, once, both at the same time on all 32 cores, listings/s | 8,137 | 10,860 |
| Seconds that the machine's cores waited for its host | 1; 1; 3 | 2; 3; 4 |

The median peak is 2.5x the release's, and 2.2x flat out. A server is 900 MiB larger, and the files 18%.
In one step above the later build's peak, [26 searches failed](#twenty-six-failed-searches) otherwise than with a 429. The likely cause was [in `bench`](bugs/bench-meets-closed-connections.md).

## Twenty-six failed searches

In the first round of `6a238c3f` [against the release](#6a238c3f-against-ed300521), a step of 15,120 searches a second ended after 1 s, with a p99 of 177 ms and 26 searches
that `bench` counted as failed. That means a status other than 429, a broken connection or an unreadable reply. No fault had been injected. `bench` prints the reasons,
but we had kept only each step's summary, and the nodes' logs went with the machine.

The router's limit of 8,192 connections is not the cause, since `bench` opens about 2,048 at most. To see the failure again, two clusters of `c1f31cd0` with 900,000 listings ran 95 steps
of 3 s, at 14,000, 20,000 and 16,000 searches a second in turn. No search failed, nor did any of Evenkeel's in the comparison at `030a920f`. A [likely cause](bugs/bench-meets-closed-connections.md) was found later.

[Earlier timings](earlier-timings.md) has the runs that the manual gave before 0.3.0.

## The timings of 0.3.0

| In [Performance](../docs/performance.md) | Commit | Core-seconds that the host took |
|---|---|---|
| Against OpenSearch and 0.2.0 (`7b49efde`) | `f8007ac4` | 2 to 7 in each run |
| Against the first version (`81840c3a`) | `a83cc023` | 1 to 4 in each run |
| [The comparison before the last](earlier-timings.md#an-earlier-build-of-030) | `394b00fa` | 2 to 3 in each of Evenkeel's runs, 4 to 23 in the others |
| The peak of 31,297, and the longer hold | `de4a0ab0` | 60 |
| Restarts and failures | `505a1c9d` | 269 for the peak, `kill`, `freeze` and `roll`; 7 for the rest |
| Slow machines | `d9416029` | 321 |

The peak of 31,297 cost 316 µs a search, and those of `394b00fa` 354 to 431, on another machine. To rule out a regression, `de4a0ab0` and the later `44b17a0c` took turns under one `bench`.
Each run had a fresh copy of one load of 1.2M listings, with seed 1014, three servers on 12 cores, and 20,000 searches a second for 30 s. No answer was wrong.

| Measure | `de4a0ab0` | `44b17a0c` |
|---|---|---|
| CPU per search, µs | 349; 452; 349 | 343; 316; 355 |
| p99 ms | 80; 300; 49 | 45; 29; 49 |
| Searches/s flat out, on all cores | 34,420; 19,366; 35,610 | 33,593; 37,895; 27,866 |

There is none. One build on the same data varies by as much as the two figures did.

In the last comparison 0.2.0 went first, and its load overlapped OpenSearch's forced merge. Its first run was stopped after 345 s, with p99 of 102 to 202 ms from 6,500 searches a second down to 4,424.
OpenSearch's third was stopped after 320 s, with 118 to 178 ms from 347 down to 255. `f8007ac4` and `394b00fa` never took turns, so the rise from 20,000 to 26,000 is not shown to be a gain, nor the slower load a loss.

Slow machines were first tried at `f64f520c`, with seed 1001 and a warm-up of only 60 s. On a quiet host, 11,000 searches a second held when calm, and with stalls p99 was 144 ms at 6,400 and then 111 ms at 8,800.
In two rounds on a busy host, 11,000 did not hold, and with stalls 8,800 had a p99 of 255 and 259 ms, with 28% and 10% 429s.

### One score out of tolerance

With seed 1006, the first step after the load has one wrong answer, and a fresh load gave one again. It is a `multi_match` of `junior truck stibratet` on `title^3` and `description`, with a bound on the date.
Hit 1, `job-1376186`, scores 9.97 by the checker's BM25, and the checker's best listing 15.37. OpenSearch also had exactly one wrong answer in that step, but its reason was not kept.
So we suspected the checker's weight for a rare word. That was wrong: [the checker is right](bugs/rare-words-weigh-too-little.md).
