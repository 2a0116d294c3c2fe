# A router's CPU, and its first seconds

A router took 420 µs for a search, against a target of 120.

**Method.** Three servers of 4,000 listings, TLS everywhere, and an open-loop client with 256 connections sending the benchmark's
unrepeated searches: 430 bytes in, ten hits of six fields and sometimes facets, 1.2 kB out. The figure is the CPU time of all the router's threads
but the compiler's, from `/proc`, over 10 s after 40 s or more. The machine was a shared 32-core VM at a load average of 25 to 60, so
variants ran side by side against the same servers. Runs at different times differ by 15% or more.

## Cold caches, not slow code

The first profile had no peak, and everything in it was four or five times slower than it should be. Parsing took 15 µs in a loop and
about 80 in the router. The guess was code that had not been compiled, but 2% of samples were in the first tier and none interpreted. A
thread that sleeps between requests wakes to caches and predictors that others have used. So cost follows the amount of code and
memory that a search touches, and how many searches share each waking.

| Searches/s | Before | Now |
|--:|--:|--:|
| 2,000 | | 255 |
| 4,000 | 370 | |
| 6,000 | | 145 |
| 8,000 | | 107 to 125 |
| 10,000 | | 119 to 147 |

*Before* is ed1aaa4. The fan-out's part of the gain, from 132 µs to about 40, is its [own](README.md#searches). Few busy routers are
therefore cheaper than many idle ones.

## What each change gained

| Change | Alone |
|---|---|
| Space out a busy I/O thread's passes, by 0.2 ms for each request in flight past 8, up to 4 ms | 152 → 144 µs at 6,000/s on two threads, for 3.5 ms more at the median. A fixed 8 ms on one thread: 165 → 104 for that thread. |
| Fewer I/O threads | One against two saves 10 µs of 74, when saturated |
| Huge pages, a heap that starts at 128 MiB and is not kept tight | 150 → 144. In an earlier run the collector's part fell from 44–56 µs to under 1. With the rehearsal, an idle router now holds about 250 MB, not 115. |
| Parsing: plain words without Lucene's query builder, analysed once for all fields; timestamps; options without hashing; no cache | 15 → 7 µs in a loop, and 25 → 14 kB allocated |
| Of that, dropping the cache of parsed searches | 2 µs in the router's profile. It could not help a new search, and kept 2,048 of them alive for the collector to copy. |
| The head written into the response's own buffer, with no encoder | 4 µs in the profile |
| Parsing after all sockets are read, not between them | 197 against 202, which is within the noise |
| No sampling of buffers for leaks | About 1 µs in the profile |

The pause follows the requests in flight and not the rate. By rate it would also engage when the cluster answers quickly, and save
more then, but a few clients that each wait for their answer would lose a third of their speed.

Tried and dropped: the parallel collector (no gain), a young generation of 16 MiB to stay in cache (30 to 47 µs of collecting), Netty's
pooled allocator and the JVM's default inlining (4% or less each, and more compiling).

## A second pass (951a493)

The figures in this table are from routers side by side on the same servers, at a load average of 60 to 125, where all costs are about doubled.

| Change | Alone |
|---|---|
| Six I/O threads for two, so as to use 12 cores | 109 → 196 µs on those threads at 4,000 a second. Dropped. |
| As few I/O threads as keep up, with connections moving between requests | 126 → 92 at 3,000 a second, the next row included |
| A pause of up to 8 ms, not 4 | 87 → 82 at 5,000 a second |
| A render thread that naps before it sleeps | 19.8 → 18.8 |
| Reads by id on their own loop | Costs 3 µs, and halves the busiest loop's work: 42 → 23 and 22 |
| Term counts by hash, a small first buffer, and no second costing of the plan | Not measured apart. They were 2.3, 2.5 and 2.4 µs of a profile of 212. |

**A mistake: pacing each thread by its own requests.** On an idle machine, with TLS and three small servers, the whole process took
201 µs a search at 10,000 a second where it had taken 162, with a p50 of 6 ms for 10. At 20,000 it took 124 for 129. A second thread had halved
each one's requests in flight, and so its pause. The pause now follows the whole router's.
After that, a search took 142 to 149 µs at 10,000 a second on the busy machine; the idle one was not measured again. The target of 120 is missed below 20,000 a second.
No run went past that rate.

### The collector

A search allocates 34 kB, but a pause depends on what is in flight, about 1 MB, and on getting cores. With a goal of 20 ms, G1 on a busy machine shrank the
young generation to 80 MB and paused 16 to 56 ms every 0.3 s.

| At 4,000 a second | Median pause, ms | CPU |
|---|--:|--:|
| G1 with a goal for pauses | 14 to 20 | |
| **G1 with a fixed young generation, and tenure after two collections** (94accec) | 8 to 13 | The same |
| Serial, likewise | 10.5 | Not compared with G1; it collects the old generation in one long pause |
| ZGC | 0.2 to 0.5 | 9 to 10% more, and no huge pages by default |
| Generational Shenandoah | 0.9 | 12% more than Serial |

ZGC is the next thing to try where the tail matters more than a router's CPU.

## A third pass (552cf62a)

With twelve servers and 14,000 searches a second, a router took 115 µs a search, 67 of them on its I/O threads. The target is now 50, and is still missed.

**Method.** One router without TLS, two servers with 10,000 listings in all, no writes, and frames held 7 ms apart, as busy servers have them. Nearly all hits were cached.
Variants were switched inside the running process, in random order, for a second each. Each figure is the median CPU of the five kinds of thread that a search passes.
The load average was 90 to 170, and a variant's quartiles are 5 to 25 µs apart. With a fixed load, one process fell from 123 µs to 70 within seconds, so compare only within a column.

| µs a search | 8,000/s, 11 turns | 11,000/s, 6 turns | 8,000/s, 20 turns |
|---|--:|--:|--:|
| **One I/O thread, passes 2 ms apart, short lists without streams** | 98 | 83 | 122 |
| Two I/O threads | | 85 | |
| Three | | 87 | 139 |
| One, with streams | 103 | 81 | 119 |
| Three, with streams | 111 | | |
| Passes 4 ms apart, which adds 3.4 ms to the median | 97 | | |
| Reads 4 ms apart and writes 1 ms, which adds 1.6 ms | 98 | | |
| That, with the search loop looking up cached hits itself | 98 | | |
| That, with the render thread napping 1 ms | 93 | | |

**Fuller I/O threads: 4 to 17 µs, where one does the work of three.** A thread was added at 75% busy, and given up only if the rest would have been under 55%.
Each thread makes the others less efficient, so those of a burst could stay for good. The figures are now 90% and 80%. One thread in place of three adds 1 to 3 ms to the median,
and 2 to 10 ms to p99. The table's numbers of threads were forced; how many the new rule picks with twelve servers was not measured.

**No streams on short lists: 1.4%.** Those places fell from 2.6% of the profile to 1.2%, which the timings above cannot show. Their commit's 3% was an estimate.

**A wrong guess: larger batches.** Past about 16 requests in a pass, a larger one saves nothing that we could measure. So the last four rows were dropped; the nap's row gains only 0.4 µs on the thread that naps.
The parallel collector, default inlining and a longer allocation prefetch, all together in a second router, took 7% off the I/O thread and 0 to 3% off the sum. That router was still compiling after 80 s.

Not built, for their small parts of the profile: a cache of parsed aggregations and `_source` (2.6%, and an aggregation can depend on the time, the query and the statistics),
asking the kernel for a request's age only for writes (1.9%, and it must be asked before the first read), and counting memory by thread (0.7%).

## A fourth pass (b3457e1a)

**The target of 50 µs is still missed.** A router took 72 to 75 µs a search at 20,000 a second, and 78 at 14,000. The pass before this one was not run beside it, and the machine's load alone moves these figures by a third.

**Method.** Two servers with 16,000 listings in all, no writes and no TLS. An open-loop client replayed 600,000 of the benchmark's searches. Routers ran side by side on five cores, of a machine at a load average of 50 to 175.

| Part | Of the profile | Floor |
|---|--:|---|
| System calls: a write, a read, a request's age, and waking | 23% | The same, or about 17 µs. On loopback the write includes delivery to the client. |
| Parsing, planning and packing | 24% | In a loop on that machine they took 14 µs. |
| Rendering | 14% | Perhaps half |
| Frames, merging and cached hits | 17% | Perhaps half |
| HTTP, routing and the rest | 22% | Perhaps half |

So the floor of this design is near 50 there, and no method in Java is over 3%.

| Change | Alone |
|---|---|
| Objects of few keys are lists (`SmallMap`), and the tree is built straight from tokens | Parsing and packing: 16.0 → 14.0 µs in a loop. The I/O thread: 70 → 67.5, at 7,000 a second. |
| A cached hit has a layout of its own | The reads' thread: 5.9 → 4.6 |
| A source is copied into the generator's buffer, with no flush | 1.7% → 0.5% of the profile |

| Tried and dropped | Result |
|---|---|
| All threads on one core, to see what handing over between cores costs | 55 µs on the I/O thread, against 56 and 59 for two routers beside it. So one thread for a whole search was not built. |
| Rendering on the I/O thread | 1 to 4% less in all, and a worse p99 at 20,000 a second |
| The serial collector with a young generation of 12 MiB, to stay in cache | No cheaper, and 13 µs of collecting |
| Inlining 12 levels deep | Within 1% |
| A cache of whole parsed searches | Not built: the 4,096 commonest are 3% of the benchmark's. |
| A larger part of the machine for the router's scheduling group | No better p50 in any of four pairs at 70% load |

## Threads

A small page is rendered on a render thread, and anything else on a [virtual thread that takes turns](request-costs.md). So no
highlighted page holds up a socket or a cheap search. The change of thread costs about 3 µs, since answers arrive a frame at a time. The render thread was [later removed](router-cpu-from-bytes.md).

## What remains

| At 10,000/s | µs | Floor |
|---|--:|---|
| The kernel: one read, one write, waking | 20 | The same, short of io_uring. On loopback the write includes delivery to the client. |
| TLS | 9 | About 2 for the cipher; the rest is the engine's calls into native code |
| HTTP and routing | 12 | 2 to 3 |
| JSON tree, then plan | 24 | 7, as in a loop |
| Packing the plan, fan-out and reading hits | 34 | |
| Rendering | 15 | 3 |
| Other | 10 | |

The floors are estimates, but for parsing. With everything in cache a search would take 50 to 60 µs. Nothing above is over 5% of the
profile alone except the write. The next step would be to parse straight from tokens into the packed plan, which might save 12 µs and
would need a second parser for the whole query language.

## The first seconds

A new router on two cores, given 2,000 searches a second; p99 in ms, for each 2 s, in two runs:

| | First | Second | Third | Fourth |
|---|--:|--:|--:|--:|
| No rehearsal | 1,540; 1,663 | 1,901; 2,212 | 1,622; 1,606 | 76; 31 |
| **Rehearsal (c88a7b1)** | 295; 247 | 244; 119 | 82; 67 | 31; 41 |
| Rehearsal and the AOT cache | 684; 214 | 115; 97 | 70; 30 | 29; 26 |

Before it listens, a router sends 16,000 made-up searches through a private server of its own, for at most 4 s. With those alone, its first
second was still slow, as it then opened its connections, fetched the statistics and loaded the fan-out. So up to 500 real searches run
alongside. On two cores the 4 s end first, and compiling goes on for some seconds more.

The JDK's ahead-of-time cache holds classes and profiles, but no compiled code. Without the rehearsal, on twelve cores, the first 2 s had
a p99 of 709 ms with it and 655 without. It starts a router a second or two sooner, and needs a training run on a live cluster and 60 MB after
every change to the jar. It is not used.
