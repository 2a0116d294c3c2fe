# Vectors: a scan, not a graph

Norway's national job board finds similar jobs with `knn` and a filter. The aim was a recall of 0.95 among the ten nearest, at 200,000 listings of 384 dimensions a server, and with a
radius three times the rate of Lucene's filtered HNSW. Seven in ten of the benchmark's job searches have a radius.

## The options

`VectorBenchmark` ran 400 searches on one thread of an overloaded AMD EPYC VM with AVX-512, with the engines taking turns. Each cell has three rounds. The places and radii are the
benchmark's: a radius holds from 1 to 19,733 listings, and 3,092 on average. Lucene 10.6 had one segment, its default graph and no query cache. The *beam* is the `k` that it was asked for.

| Engine | With a radius: µs of CPU | Recall | Without: µs of CPU | Recall |
|---|---|---|---|---|
| Scan of bytes, scored again from floats | 284, 279, 295 | 1 | 12,871, 12,747, 13,143 | 1 |
| HNSW of floats, beam 10 | 1,477, 1,473, 1,526 | 0.986 | 99, 106, 94 | 0.739 |
| Beam 40 | 1,975, 1,958, 2,034 | 0.999 | 233, 242, 228 | 0.936 |
| Beam 100 | 2,279, 2,203, 2,394 | 1.000 | 471, 503, 444 | 0.986 |
| HNSW of bytes, beam 10 | 2,101, 2,056, 2,149 | 0.980 | 192, 191, 180 | 0.743 |
| Beam 40 | 2,936, 2,462, 3,118 | 0.993 | 391, 425, 394 | 0.930 |
| Beam 100 | 3,456, 3,169, 3,506 | 0.994 | 812, 816, 756 | 0.979 |

The embeddings are all-MiniLM-L6-v2's, quantized, of 29,014 sentences and 1,929 titles from New York City's [job postings](https://data.cityofnewyork.us/City-Government/NYC-Jobs/kpav-sd4t).
A listing is the mean of four nearby sentences, and a query is a title. Meaning is independent of place, which real listings would not quite be.

```sh
java @conf/jvm/all.options @conf/jvm/server.options -Xmx4g -cp 'target/classes:target/test-classes:target/lib/*' \
  io.evenkeel.index.VectorBenchmark /tmp/hnsw sentences.f32 titles.f32
```

## Why the scan

- With a radius it is five times as fast. A base is in order of place, so a radius is a few stretches of memory.
- The two graphs took 311 s of CPU to build, or 0.8 ms for each vector in each. Every copy is indexed, and a base is written again whenever a 24th of it has changed. For the scan, a fold only copies bytes.
- A graph's answer depends on its history. Two copies would then give different hits, and a cover could change a page.

**Without a filter the scan is 27 times dearer** than the graph at a beam of 100. That is the price. Keeping both would bring back the last two costs.

## Exact from bytes

Each vector is scaled to a length of 1 and rounded to a byte for each number. Its header has the length of what the rounding lost. By the Cauchy-Schwarz inequality, no cosine from the bytes is off by more. So
each slot gets a true upper bound, and is scored from its floats only if that reaches the last hit so far. This is how the kernel already treats words, and it needs no oversampling factor. `NearestTest` holds
it to scoring every match, on vectors closer together than a byte can tell apart.

The float score is added up in one order, in doubles, so machines with different vector widths agree to the bit. Fewer bits were not tried. At one bit the bound would rule nothing out, so the search would have to be approximate.

## The loop

| Step | ns for each vector, without a filter |
|---|---|
| One vector at a time | 90 |
| Four streams at once, and the bounds in a pass of their own | 64 |
| That loop alone, without turning cosines into scores: best of 100 | 30, or 17 from the cache |
| Reading 400 bytes, by a plain sum over 80 MB: the roofline | 15 |

The first loop spent its time waiting at each sum. What is left to gain is in the two divisions for each bound, and in multiplying bytes as bytes.

Without AVX the benchmark did not finish in 100 s, because Java imitates the widening of bytes to floats. Processors with vectors under 256 bits, ARM's NEON among them, now take a plain loop, at about 450 ns.

## What it is held to

`knn` is held to answers recorded from OpenSearch 3.5 with its k-NN plugin and the Lucene engine. Its neural-search plugin was not to be had for that version, so `hybrid` is held only to the published formulas.
