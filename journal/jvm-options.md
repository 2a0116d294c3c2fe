# JVM options

A server must stay under 300 MB when idle, grow to about 1 GB under load, pause briefly, and start
quickly on two cores. The options are in `conf/jvm/`, one file per role, and every way of starting a
node goes through `bin/evenkeel`, so they are written once.

All figures are from a 32-core machine that other work kept at a load average of 30 to 150. Wall
times are therefore rough, and most rows are one run. CPU seconds and memory held up better.

## The memory was not in the heap

With only `-Xms32m -Xmx1g` and G1, four servers that had loaded 5,052 real listings held 650 to
750 MB each. The guess was the heap, but G1 had committed 160 MB. The JVM had sized itself for 32
cores: a dozen compiler threads and over 20 collector threads, with malloc pools to match.

The next runs had three servers on four cores, and loaded 2,108 listings.

| Options | A server's RSS | Its CPU | The load |
|---|---|---|---|
| As above | 321 to 363 MB | 30 to 33 s | 31 s |
| Two malloc pools, native heap trimmed | 295 to 298 MB | 28 to 30 s | 21 s |
| The same, without the optimizing compiler | 277 to 302 MB | 11 s | 13 s |

So servers get fixed thread counts, four malloc pools and a periodic trim. After loading 60,000
listings, three servers held 431, 499 and 742 MB, and 385, 386 and 458 MB after 45 idle seconds.

The last row was the surprise: compiling is about 60% of a young server's CPU. Tests and the demo
end before that pays back, so they run with `brief.options`. On two busy cores the demo went from
3:13 to 1:16. Real clusters and benchmarks keep the optimizing compiler.

## Fitting a full server in 1 GB

With 200,000 listings served and 400,000 on standby, a server under searches was resident at 1.2 to 1.75 GB.

| MB | Before | After | What changed |
|---|---|---|---|
| Heap, committed | 755 | 447 to 537 | Smaller kernel caches, and at most 30% kept free after marking, not 40% (1fbe14e) |
| Mapped index files | 490 | 35 to 62 | Postings of large segments are read, not mapped (26f1cb4) |
| RocksDB and the JVM's own `malloc` | 132 | 97 to 108 | |
| Class data, the collector's tables, compiled code | 87 | 72 to 79 | |
| Libraries | 45 | 45 | |
| In all | 1,530 | 720 to 835 | |

Those are three servers on four cores at 900 searches a second, from `/proc/PID/smaps`. Before, the live heap
was 350 MB, and all but 50 of it the kernel's. Netty's buffers and the compiler's arenas were a few MB.

Linux maps a file's neighbouring pages with the one that is touched, so whole files became resident. Not
mapping them frees no page cache: the same pages stay there while memory allows, and are no longer counted
against the process. It was first measured and refused, as the kernel then read every term that it lacked
from those files. Once it had a file of its own for them, the cost was gone.

| Mean µs in `IndexBenchmark` | Mapped | Read |
|---|---|---|
| Job mix, terms from Lucene | 62 | 66 |
| Simple mix, terms from Lucene | 97 | 116 |
| Job mix, terms from the kernel's file | 34, 33 | 33, 36 |
| Simple mix, the same | 42 | 41 |
| Job mix on Lucene alone | 1,151 | 1,258 |

## The collector

Three servers with 60,000 listings shared four cores, at 100 searches/s, from a cold start. The
pauses include start-up, and time for which the collector's threads waited for a core.

| Collector | Median pause | Longest | Search p99 | RSS |
|---|---|---|---|---|
| G1, 20 ms goal | 12.6 ms | 113 ms | 117 ms | 347 to 493 MB |
| Serial | 2.4 ms | 206 ms | 157 ms | 403 to 545 MB |
| ZGC | 0.02 ms | 0.08 ms | 87 ms | 1,148 to 1,163 MB |

Serial's longest pause is twice a search's whole allowance. ZGC has the best tail, but filled its
whole heap at under a third of a server's listings, which breaks the 1 GB target and the aim of
many servers on a machine. G1 is the default. Where memory is plentiful, ZGC is worth a try with
`EVENKEEL_JAVA_OPTS="-XX:-UseG1GC -XX:+UseZGC"`. ZGC with a soft heap limit was not measured, and
nor was this comparison at 200,000 listings.

Transparent huge pages are on for servers: they made the search kernel 8% faster, for about 15 MB
more when idle. They cost a router 48 MB, and are [on there too](router-cpu.md#what-each-change-gained).

### At full size

Twelve servers of 200,000 listings in one cluster each got different options, so all saw the same 2,300
searches/s and the same noise. CPU is in ms a second, over 25 s.

| Collector | Searches | Collector | All threads | Pauses: sum, longest ms | RSS, MB |
|---|---|---|---|---|---|
| G1 | 293 | 13 | 582 | 215, 31 | 1,480 |
| G1, one thread | 288 | 27 | 606 | 531, 46 | 1,315 |
| Serial | 289 | 15 | 583 | 512, 75 | 1,371 |
| ZGC, soft limit 800 MB | 344 | 59 | 697 | 25, 5 | 1,477 |
| Shenandoah | 346 | 55 | 679 | 39, 30 | 1,620 |
| Shenandoah, generational | 343 | 102 | 728 | 50, 14 | 1,650 |

The concurrent collectors remove the pauses for 17 to 25% more CPU, up to half of it in the searches themselves. G1 stays.

## Inlining less (702b5c6)

After a restart, compiling took 35 to 60% of a server's CPU for a minute. The same method, two runs:

| Options | Compiler's CPU in 4 minutes, s | Searches, ms a second |
|---|---|---|
| Defaults | 33; 34 to 36 | 293; 311 to 319 |
| `MaxInlineLevel=6`, `InlineSmallCode=1000` (chosen) | 26; 26 to 28 | 299; 308 to 310 |
| `MaxInlineLevel=5`, `InlineSmallCode=600`, `FreqInlineSize=100` | 18 | 319 |
| Higher thresholds for the optimizing compiler | 28 | 314, and a third more in indexing and the network |
| No tiered compilation | 21 | 312 |

### What is still compiled after two minutes

Two servers with 10,000 listings in all restarted together, and were offered 3,000 searches and 60 writes a second, on three busy cores. After the first 100 s, JFR showed 413 optimizing compilations on one of them in about 80 s.
Of those, 380 were a method's first, and they took 73% of the time. So the cause is mostly code that runs once for a write, a frame or a tick, and needs minutes to be called 5,000 times. Deoptimizing is the lesser part.
The longest were `Parked.Entry.tryNow` (92 kB of code), `Groups.tick` and `Delta.add`, which is compiled again when a new class first reaches it.

| Options on one server | Its compiler's CPU, s | The other's, with ours |
|---|--:|--:|
| About a fifth of the optimizing compiler's thresholds, over 160 s | 44 | 38 |
| No inlining of streams, futures, executors, codecs or changes to maps, over 120 s | 27 | 32 |
| The same, with the servers swapped | 39 | 38 |
| `FreqInlineSize=120`, `-UseProfiledLoopPredicate`, over 120 s | 29 | 40 |

The swap shows that the other rows flatter the option by about a tenth. Lower thresholds do not end the compiling sooner, and the list of methods gains about 7%, which is within the noise.
The last row's searches took 4% longer. None of these is used as it stands.

### Smaller methods only (f9372e78)

Nodes of one cluster got different options and the same load: four servers of 40,000 listings, or three routers. Each row is one run on a busy machine.
*Less* is `FreqInlineSize=70` with `MaxRecursiveInlineLevel=0`.

| Options | The optimizing compiler's CPU | A warm search |
|---|--:|--:|
| Server: less | -34% | +4% |
| That, with trap limits of 0, so that nothing is compiled twice | -34% | +6% |
| Less, with no profiled loop predicates, unswitching or peeling | About -40% | +13 to 15% |
| `FreqInlineSize=60`, `InlineSmallCode=500` and fewer loop passes | -45% | Up to +50%, and far more collections; probably vectors became objects |
| **Router: less, and no copies of loops' bodies** | -45% | +5% |
| That, with trap limits of 0 | -44% | +20% |

Routers take the row in bold. A server's searches are most of a cluster's CPU, so its limit is 150.

## Class-data sharing: not used

An archive of the classes that a real cluster loads was tried twice, on seven nodes.

| | `up` | A server's CPU to start | Its private memory |
|---|---|---|---|
| None | 7.9, 11.2 s | 4.6, 6.2 s | 118, 132 MB |
| Archive | 5.8, 6.6 s | 3.6, 4.7 s | 88, 110 MB |

It works, but needs a training run and then 11 s to write 66 MB, again after every change to the
jar. A first `demo` would lose more than it gains, and a long-lived node gains a second once.
Dropping the optimizing compiler saved more, for one line. The [AOT cache](router-cpu.md#the-first-seconds) has the same costs.

## The vector module: not used

Lucene asks for `jdk.incubator.vector`, and the JVM always prints a warning when it is present. These
are microseconds of thread CPU per two-word search with an exact count, on 200,000 generated
documents, in three alternating runs.

| | AND | OR | Phrase |
|---|---|---|---|
| Without | 354, 552, 356 | 1,275, 1,697, 994 | 933, 991, 678 |
| With | 366, 532, 436 | 997, 1,664, 1,103 | 718, 968, 698 |

Any gain is below this noise, and the common searches don't run on Lucene. So the module is left
out, and Lucene's own warning about that is silenced.
