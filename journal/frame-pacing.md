# Pacing frames

**Problem.** At full size the cluster reached 2,300 to 3,000 searches/s flat out, but kept p99 under
100 ms only up to about 1,500, with 9.7 of its 12 cores busy. A server spent 490 µs on a search that
the kernel answers in 130. On a small cluster, a search cost 666 µs in all when flat out and four times
that at a fifth of the rate.

The cause was the batching rule. A frame left whenever fewer than two were out, so frames shrank until
their overhead had used up the spare CPU. Each one wakes two threads on every server and runs on cold
caches. Nothing was then left for a collection or a merge, which is what breaks p99.

**Options.** Six servers with 90,000 listings of 150 words, on eight cores of a busy machine, at 1,500
searches/s. One cluster, with the rule switched while it ran, in three alternating rounds of 8 s.

| Rule | CPU µs per search, all processes | p50, ms | p99, ms |
|---|---|---|---|
| Two frames out (1af74da) | 2,759, 2,497, 2,554 | 2.7 to 3.1 | 19 to 21 |
| One frame out | 2,486, 2,099, 2,539 | 2.1 to 4.1 | 17 to 26 |
| Two out, at least 4 ms apart | 1,645, 1,487, 1,960 | 4.7 to 5.6 | 15 to 20 |
| Two out, at least 8 ms apart | 1,414, 1,344, 1,575 | 7.7 to 8.7 | 21 to 27 |

**Choice.** 4 ms saves a third of the CPU for 2 ms of median latency. 8 ms saves a sixth of the rest for
3 ms more. The gap applies only while searches overlap, so one client searching in a loop never waits.

**A wrong guess.** "Batches form from what is waiting" sounds self-tuning, and it does reach the best
flat-out rate. But it tunes itself to full CPU at any load. We then expected one frame at a time to fix
that, and it hardly helped: the round trip is too short to gather anything.

The full-size comparison with OpenSearch was made before this change.
