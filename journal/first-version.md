# The first version

The tag `first-version` is commit `81840c3afa32`. Later versions are measured against it. It has every
part of the design but the search kernel, and answers all searches from Lucene.

| Measure | Figure | How |
|---|---|---|
| Searches/s with p99 under 100 ms | 122, or 10.2 a core | 12 servers of 200,000 listings on 12 cores, 240 writes/s, seed 41 |
| CPU per search | 4,738 µs a server, 2,401 at the router | The same run; no wrong answer in 700 exact checks |
| Bulk load, three copies | About 3,500 listings/s | 12 cores, seed 1, over the first 2.16M |
| Worst of 5,000 words | 1.13x, and 1.31x by hashing | 12 servers of 20,000 listings |

That is one run, on a quiet machine. An earlier one held only 19 searches/s. Another cluster was using
that machine's other half, the warm-up was under a minute, and it was cut off before its last step.

**What we had wrong.** The design's figures for Lucene, 230 to 390 µs a search, are for one field of 155
words with no radius. The full job cost it about 1,400 to 1,900 µs on one thread, and more inside twelve
JVMs that each compile the same code on shared cores. We also expected loading to be a win, and it was
half of OpenSearch's 6,836 listings/s. That turned the work towards [indexing cost](indexing-cost.md)
as well as [the kernel](search-kernel.md).

`bin/check` does not pass at this tag: one file is badly formatted, and the fault simulator finds two
recoveries that never finish. Both were fixed within the next few commits.
