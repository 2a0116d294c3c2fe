# The first version

The tag `first-version` is commit `81840c3afa32`. Later versions are measured against it. It has every
part of the design but the search kernel, and answers all searches from Lucene.

| Measure | Figure | How |
|---|---|---|
| Searches/s with p99 under 100 ms | 19, or 1.6 a core | 12 servers of 200,000 listings on 12 cores, 240 writes/s, seed 41 |
| Searches/s with 128 in flight | 40 to 121 | The same run's warm-up |
| Bulk load, three copies | About 3,500 listings/s | 12 cores, seed 1, over the first 2.16M |
| Worst of 5,000 words | 1.13x, and 1.31x by hashing | 12 servers of 20,000 listings |

Read the search figures as a floor. It was one run, another cluster was using the machine's other half,
the warm-up was under a minute, and the time ran out after a 7 s step had held at 19/s and before the
longer one that confirms it. At 25/s and above p99 was 150 ms or more.

**What we had wrong.** The design's figures for Lucene, 230 to 390 µs a search, are for one field of 155
words with no radius. The full job cost it about 1,400 to 1,900 µs on one thread, and more inside twelve
JVMs that each compile the same code on shared cores. We also expected loading to be a win, and it was
half of OpenSearch's 6,836 listings/s. That turned the work towards [indexing cost](indexing-cost.md)
as well as [the kernel](search-kernel.md).

`bin/check` does not pass at this tag: one file is badly formatted, and the fault simulator finds two
recoveries that never finish. Both were fixed within the next few commits.
