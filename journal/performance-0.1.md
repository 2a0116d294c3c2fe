# Measurements at the first release

These are the figures that 0.1.0 was published with. They come from an earlier mix of searches, which fitted in that version's caches and
so flattered it: see [the benchmark's method](benchmark-method.md). The commands are those of that release.
[Today's figures](../docs/performance.md) replace them.

The figure that counts is complete, correct searches per second per core, with p99 under 100 ms, while
writes go on. [`bench`](../docs/bench.md) measures it and checks the answers.

| Measure | Goal | Median | |
|---|---|---|---|
| Searches a core on the job mix, against OpenSearch with 12 shards | 10x | 33x: 214 against 6.5 | Met |
| The same, with no search repeated | 7x | 28x | Met |
| The same, at 4 writes per 3 searches | 4x | 11x | Met |
| Against OpenSearch with 3 shards | 5x | 8.1x; the worst round 3.5x | Met in two rounds of three |
| Bulk load with three copies | 1.5x | 1.14x, in one run each | Missed |
| A server's CPU per search at the peak, job mix | 200 µs | 243 µs | Missed |
| The same, simple mix | 60 µs | 303 µs | Missed |
| p99 with a server frozen, against healthy | 2x | 0.9x; the worst run 1.6x | Met |
| p99 with a server killed | 2x | 1.4x; the worst run 3.4x | Met in two runs of three |
| Throughput at twice the peak | 80% of the peak | 200% | Met |
| The largest server's resident size | 1 GB | 863 to 1,183 MiB | Missed |

Unless a section says otherwise:

- The commit is `eb399fb`, and the seed 7301. There are 2.4M listings of 400 words in three copies, and 240 writes a second.
- Every server-side process runs on the same 12 cores of a 32-core AMD EPYC virtual machine. `bench` and the idle engine have four more.
- Evenkeel has 12 servers, a router and three coordinators, with default settings. OpenSearch 3.5 has three
  nodes, [tuned](../docs/bench.md).
- Engines take turns, and runs are listed in order. A rate must hold for 20 s, and is found to within 8%.

**Other work kept the machine's other 16 cores busy,** which changed the cost of the same work by up to half from one minute
to the next. Trust the ratios more than the rates. [The journal](benchmark-method.md#a-quiet-machine-and-a-busy-one) has higher
rates from an earlier build on a quiet machine.

None of Evenkeel's answers in these runs was wrong. Every answer had its hits checked, and over 1,500 were checked exactly.
OpenSearch gave stale answers only while it warmed up.

## Against OpenSearch with 12 shards

In searches a second:

| Workload | | Evenkeel | OpenSearch | Ratio of medians | Our worst to its best |
|---|---|---|---|---|---|
| The job mix | p99 under 100 ms | 2,564, 3,215, 2,365 | 54, 84, 78 | 33x | 28x |
| | Flat out | 3,585, 3,220, 3,138 | 317, 302, 257 | 11x | 9.9x |
| No search repeated | p99 under 100 ms | 2,054, 1,652, 1,792 | 86, 64, 62 | 28x | 19x |
| | Flat out | 3,313, 2,643, 3,327 | 291, 226, 197 | 15x | 9.1x |
| 4 writes per 3 searches | p99 under 100 ms | 845, 785, 843 | 93, 73, 76 | 11x | 8.4x |
| | Flat out | 1,262, 1,609, 1,432 | 330, 207, 219 | 6.5x | 3.8x |

```sh
compare="bin/compare --seed 7301 --bench-cores 4 --peer ./opensearch-cluster --keep"
steps="--seconds 20 --sample 30 --warm-up 12"
$compare evenkeel,opensearch:12 --warm-up 150 --stress -- $steps
$compare evenkeel,opensearch:12 --warm-up 120 -- $steps --workload unrepeated,write-heavy
```

OpenSearch breaks the p99 limit at under half its flat-out rate, which is why the two ratios differ. Flat
out means 128 searches in flight at any latency. That is too few to fill Evenkeel, which
answers more when overloaded. On the job mix, 13 to 16% of Evenkeel's searches were repeats, and 3 to 6% of
OpenSearch's. In the write-heavy runs Evenkeel took about 1,100 writes a second, and OpenSearch 96 to 123.

## Against OpenSearch with 3 shards

Three shards are OpenSearch's best layout at this size, though not one that 400M listings allow. This is
the job mix. OpenSearch was freshly loaded and merged, and Evenkeel had been through the runs above.

| Searches/s | Evenkeel | OpenSearch | Ratio of medians | Our worst to its best |
|---|---|---|---|---|
| p99 under 100 ms | 1,946, 2,858, 2,258 | 555, 277, 278 | 8.1x | 3.5x |
| Flat out | 3,239, 4,444, 3,209 | 886, 710, 596 | 4.6x | 3.6x |

```sh
$compare evenkeel,opensearch:3 --warm-up 120 -- $steps
```

## Against the first version

The job mix at commit `586a3bb`, against a checkout of the tag `first-version`. This is a smaller cluster: four servers of 100,000
listings on four cores, at 40 writes a second, in steps of 15 s.

| Searches/s | Now | First version | Ratio of medians | Our worst to its best |
|---|---|---|---|---|
| p99 under 100 ms | 5,450, 5,475, 5,933 | 231, 175, 189 | 29x | 24x |
| Flat out | 5,444, 5,596, 5,164 | 490, 540, 700 | 10x | 7.4x |

The first version was still speeding up, so the last column is the fairer. Once each, on 14 cores, they loaded 10,751 and 3,026 listings a second.

```sh
bin/compare evenkeel:4,evenkeel:4@../first-version --listings 400000 --seed 7304 --cores 4 --bench-cores 12 \
  --warm-up 60 -- --seconds 15 --sample 30 --warm-up 8
```

## Bulk load

`bin/compare` times each load from a cold start until the listings are searchable. Evenkeel loaded 9,588 listings a
second, and OpenSearch with 3 shards 8,405, with a flush every 30 s to save disk. Each ran once, an hour apart, so the
ratio of 1.14x is rough.

Merges that follow the load are not counted for either engine. Evenkeel's take about 20 s of CPU a server.
The loaded data is 28 GB, and OpenSearch's 21 GB.

## Failures and overload

Each run is two steps at 70% of the peak. The first is healthy. Five seconds into the second, one server gets `kill -KILL` or
`kill -STOP`, and stays down for the rest. Steps last 20 s with a kill, and 15 s with a freeze.

| Case | Searches/s | Healthy p99 ms | p99 ms | Slowest search ms | Write p99 ms |
|---|---|---|---|---|---|
| A server killed | 1,803, 2,239, 1,670 | 62, 66, 99 | 85, 78, **333** | 152, 201, **604** | 2,421, 2,537, 2,292 |
| A server frozen | 1,591 | 68, 56, 43 | 59, 50, 69 | 93, 117, 105 | 2,314, 2,308, 2,310 |

No search was refused or incomplete. The slow kill followed the restart of two other servers, whose cold code is the likely
cause. That has not been measured apart.

| Offered 4,516 a second, twice the peak, for 12 s | First | Second | Third |
|---|---|---|---|
| Correct answers a second | 4,511 | 4,511 | 4,510 |
| Their p99 ms | 265 | 175 | 128 |
| p99 ms at 70% of the peak straight after: first second, all 12 s | 57, 47 | 27, 52 | 37, 34 |

The cluster answered all of that, late. It [sheds with 429s](../docs/fan-out.md) only when the queue stays long:
offered 6,634 a second at commit `346cc23`, it answered 5,273 to 6,194.

```sh
bench="bin/evenkeel bench --listings 2400000 --seed 7301 --skip-load"
$bench --warm-up 3 --sample 30 --rate 1580,1580 --seconds 15
$bench --warm-up 6 --sample 0 --rate 1580,4516,1580,4516,1580,4516,1580 --seconds 12
```

## Where the CPU goes

These figures are each process's whole CPU, with its writes and background work.

| Mix | Searches/s | Server µs per search | Router µs per search |
|---|---|---|---|
| Job, at 70% of the peak | 1,670 to 2,239 | 309, 250, 339 | 535 to 753 |
| Job, at the peak | 1,946 to 3,215 | 233, 175, 253, 277, 186, 263 | 398 to 598 |
| Job, at twice the peak | 4,511 | 158, 157, 149 | 342 to 346 |
| No search repeated | 1,652 to 2,054 | 267, 324, 273 | 592 to 696 |
| 4 writes per 3 searches | 785 to 845 | 798, 785, 760 | 1,107 to 1,178 |
| Simple, at its peak | 1,777 to 1,925 | 303, 311, 299 | 563 to 588 |

About 8 of the 12 cores are busy from 70% of the peak up to the peak. Much of the cost is for each frame or
each second, so a search gets cheaper as the rate rises, and the tail sets the peak before the CPU runs out.

This is how the servers' threads divided their 7 cores over 32 s of the job mix, at 2,400 to 3,200 searches a second, in the last round
against 3 shards.

| Threads | Share |
|---|---|
| Searches: [the kernel](../docs/kernel.md), decoding plans and encoding answers | 37% |
| Writing the kernel's term files | 14% |
| Garbage collection, over half of it concurrent | 11% |
| Indexing, word counts and the record store | 9% |
| Network | 9% |
| Reading and confirming hits | 7% |
| JIT compiler | 6% |
| Replication and the rest | 7% |

So what is not searching already costs more than the simple mix's goal of 60 µs.

What has been tried is in the journal: [the kernel](search-kernel.md),
[one index or two](serving-and-standby.md), [confirming hits](confirming-hits.md),
[pacing frames](frame-pacing.md) and [hedging](hedging.md).

## Cluster size

These runs put four servers on each 2-core virtual machine, with TLS and 20,000 listings of 80 words a
server. Writes alone keep such machines half to three quarters busy, so the rates are far below those
above. [Its own entry](two-thousand-servers.md) has the method, and the rest of the run at 2,000 servers.

| Servers | Fan-out | Writes/s a server | Searches/s | p50 ms | p99 ms | Write p99 ms | Cores a server | Cores a machine, of 2 |
|---|---|---|---|---|---|---|---|---|
| 12 | Flat | 5 | 2 | 36 | 108 | 210 | 0.19 | 1.11 |
| | | 5 | 10 | 26 | 89 | 237 | 0.21 | 1.20 |
| | | 5 | 31 | 26 | 149 | 228 | 0.24 | 1.32 |
| | | 5 | 302 | 98 | 357 | 550 | 0.34 | 1.72 |
| | | 20 | 10 | 48 | 150 | 440 | 0.27 | 1.48 |
| | | 20 | 302 | 186 | 385 | 642 | 0.34 | 1.77 |
| 96 | Flat | 20 | 30 | 85 | 206 | 532 | 0.23 | 1.33 |
| | | 20 | 100 | 201 | 468 | 885 | 0.28 | 1.54 |
| | | 20 | 301 | 645 | 2,929 | 1,549 | 0.31 | 1.66 |
| 2,000 | Relays | 5 | 3 | 253 | 1,027 | 560 | 0.14 | 0.88 |
| | | 5 | 10 | 243 | 1,011 | 839 | 0.15 | 0.95 |
| | | 5 | 32 | 802 | 3,242 | 2,318 | 0.19 | 1.14 |
| | | 5 | 100 offered, 32 answered | over 10,000 | over 10,000 | 6,259 | 0.25 | 1.47 |

Each row is one step of 15 or 20 s, at commit `346cc23`, or `9261e53` for 96 servers. At the lowest rates
p99 is just the slowest search. Cores are means, read from each machine's kernel. Measured from outside,
over the half minute around the end of the last row, the median machine was 72% busy and the busiest 95%.

From the lowest rate to about 30 a second, each added search cost a server 1.6 ms of CPU at 12 servers and
1.7 ms at 2,000. At these rates most frames hold one search, so that is the cost of a frame on a server
without the optimizing compiler, and not of a search at its peak. The machines' speeds differ by a factor
of two, and the 12 servers had slower ones than the median.

## Memory

The peak resident size of the largest of the 12 servers in each round, with the index files that it has mapped:

| Round | MiB |
|---|---|
| The job mix, after a restart | 920, 921, 863 |
| No search repeated, then heavy writes | 1,060, 1,033, 1,047 |
| The job and simple mixes, soon after the load | 1,137, 1,147, 1,149 |
| The kill that followed each of those | 1,134, 1,183, 1,167 |

The rest of the page cache that holds a server's index is extra. [The journal](server-memory.md) divides the
memory. An OpenSearch node, with a third of the data and an 8 GB heap, held about 10,000 MiB.
