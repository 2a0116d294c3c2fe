# The benchmark's corpus and method

The project's one number is complete, correct searches per second per core with p99 under 100 ms.
Whoever writes the benchmark can bend that number, so the corpus and the mix were fixed before
Evenkeel could answer a search, and the tool was developed against OpenSearch. docs/bench.md is the
manual. The runs below were on a shared, busy machine: they explain choices and are not results.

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
"and" the commonest searches. The full mix draws occupations and skills instead.

To never repeat a search, the obvious way is to skip those already sent. It was rejected on paper:
popular shapes run out first, so the mix would drift, and further for the faster engine. Each search
is nudged by an amount derived from its number instead. The price is an extra date bound on the
quarter of searches that have no radius.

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
- The rate above the peak must break twice. In the next run plain bisection would have stopped at 38
  searches/s; the second try passed, and the search went on to 124.

The same cost shows in `demo`. Ten JVMs on two busy cores took 3:13 with the optimizing compiler and
1:16 without it.

## The load generator

Against a stub that answers at once with no hits, the search client sent 20,000 searches/s on 2.2
cores with a p99 of 2 ms, and the loader averaged 72,000 listings/s. Checking ten hits adds about
0.1 ms to a search, estimated from the time to make a listing.
