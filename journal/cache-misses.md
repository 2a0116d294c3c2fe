# What a cold search waits for

**Problem.** A search cost 18 to 22 µs in `IndexBenchmark`, and 34 µs of the search thread in a cluster of 12. The goal is 15 µs for the whole thread.
With a prefetch instruction that we did not keep, it took 0.79 to 0.84 of that: 14.5 µs on a quiet machine and 23 on a busy one. **Without, it takes 1.08 times as long, so the goal is not met.**

**Method.** Each variant was its own JVM, with a base of 200,000 listings, 2% of them dead, and a delta of 4,000 that grew. They took turns on one core, a frame of 192 searches with seven hits at a time,
and so emptied each other's caches. Two equal variants agreed within 0.6% of thread CPU, while the machine's speed drifted by half. All gave the same checksum of 250,000 answers.

## Most of the gap is the frame

In frames of 48 the old kernel took 35 µs, as in the cluster. By its place in a frame of 256, a search with a radius took:

| Place | 1 | 2 | 3 to 4 | 5 to 8 | 9 to 16 | 17 to 32 | 33 to 64 | 129 on |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| µs | 53 | 33 | 25 | 21 | 16 | 15 | 13 | 12 |

So a frame pays about 0.3 ms to bring back the kernel's 300 kB of hot code, its working memory and its page tables. Longer frames are the remedy, and they are the router's to make.
They add to latency, so a server cuts a frame into pieces of at least 100 for its idle threads. Each piece pays the 0.3 ms. What that gains in latency was not measured.

On 288 servers, opening a view was 11% of the search thread. Each new snapshot judged every *role* of every delta, and moves make a role for each generation. Roles that differ only in generation are now judged together.
With 15,000 roles on five shelves and 0, 1 or 2 covers at random, a new view took 49 to 87, 56 to 68 and 280 to 290 µs. It takes 7, 14 and 16.

## Roofline

The core ran at 2.6 GHz. A line from memory took 214 ns alone, 12 ns among many read at random, and 3.8 ns by the prefetch instruction. A search reads about 900 lines of the index, so memory's floor is 3.5 µs.
With every line and branch warm, after five repeats, the old kernel still took 12.3 µs of 24.8. **Half is instructions**, and no method has over 8% of the whole.

Intersecting a set with a cold bitmap of 25 kB took 4.3 µs, 3.2 after a loop of reads, and 2.1 after prefetching. Warm, it took 1.2.

## Prefetching

Java has no prefetch, and [reading ahead had failed](best-first.md#what-failed), because a read holds up what follows it. A native library would need a C compiler in the build.
So we tried mapping 28 bytes of machine code, and calling them as critical functions, at 7 ns a call. With one call for each scattered line, a line took 24 ns, so `Lines` lists the addresses first.

That gained 8%, and **we took it out again**: the system is to be written in Java, even where another language is faster. `Prefetch` reads the lines instead. The rows below were measured with the instruction, and [most reading ahead gains nothing without it](a-real-server.md#reading-ahead-without-the-instruction).

## What each change gains by itself

| Change | Time |
|---|---|
| The prefetch instruction, against reading the same lines | 0.92 |
| Prefetching only: bitmaps of a wide set; lists of a wide set; lookups; postings within a radius | 0.96; 0.95; 0.96; 0.98 |
| Prefetching hits' rows while the next segment is searched | 0.99 |
| Bitmaps from 1 listing in 96, not 32, which takes a served base from 537 to 632 MiB | 0.94 |
| The same from 1 in 64, 128 and 256, for 588, 676 and 843 MiB. An earlier run gave 0.98, 0.98 and 0.97. | 0.95, 0.94, 0.92 |
| Unscored words packed as one node | 0.975 |
| Inlining hot methods of up to 150 bytes, not 70. Java's own limit, which the old kernel had, gives 0.967. | 0.975 |
| A table of recent fields in front of the maps | 0.98 |
| Spreading a list from both ends | 0.985 |
| Measuring only the wanted boxes, with fused multiplies; never counting a delta's facets by subtraction | 0.985 together |
| Block maxima widened by three, not five | 0.99 |
| Searching a list for details sooner; one loop for a sparse list; listing a sparse word without vectors | 0.99; 0.993; 0.996 |

With AVX2 alone a search takes 1.12 to 1.15 times as long, and with 4 KiB pages 1.11.

**Covers still miss their goal of 15%.** One share added 12.9 µs to 28.5, and adds 10.5 to 23.2. Alone it costs two thirds of a server's own search. It is two more segments, and a segment with no match costs 2 to 3 µs.

## No building on a search thread

Joint columns and the letters for fuzzy words are now built beside the searches. With a fresh base every 72,000 searches, the worst frame of 48 fell from 6.2 ms to 2.9.
Frames of 50 to 75 ms had been seen in a cluster, and were not reproduced in a warm JVM, so their cause is still unknown.
A delta has no joint columns any more: each write threw them away, and they gained nothing (1.00).

## What results pages send

These are µs on New York's job texts, with and without a radius, with each search counted as 2 ms at most.

| Words and | Radius, before | After | Anywhere, before | After | Cause |
|---|--:|--:|--:|--:|---|
| Nothing else | 43 | 35 | 45 | 43 | Unchanged, but for warmer caches |
| A factor from the salary | 89 | 41 | 1,101 | 141 | Listings with no salary were bounded as if they had the highest |
| `fuzziness: AUTO` | 256 | 194 | 1,083 | 462 | Over eight near terms had no ceiling, so every match was scored |
| Collapse by employer | 114 | 94 | 473 | 300 | Each tie within a group made a row |

On made-up text `min_score` takes 0.90 of before, and `bool_prefix` 0.85. `min_score` still scores every match.
The worst gap left on real text is long phrases of boilerplate, at 320 µs without a radius.

## What failed, and wrong guesses

- I expected prefetching to halve the cost. Beyond the rows above it gained nothing: details before scoring, a bitmap's marks, the next run of a facet's column, and a cover's postings were each 1.00 to 1.01.
  Probably the wait is for the page tables, which a virtual machine has two of, and a prefetch waits for those too.
- **Ordering a frame** by kind of search: 0.99 to 1.01.
- **Prefetching only the wanted lines of a bitmap**, not each run's span: 1.02. Past the caches (`prefetchnta`): 1.00.
- **Aligned sets**, or a simpler loop for mapped bitmaps, were up to a quarter quicker in a loop. The simpler loop gave 1.00 in searches, and alignment was not built.
- **Spreading a list by stores alone:** 1.03. **A heap without branches:** 1.00. **Four or sixteen plans' lookups at a time:** 0.99.
- **JVM options.** No unrolling, no vector bounds checks and other allocation prefetching were each 0.99 to 1.00, and the parallel collector 0.98.
- **Flat plans that run in place** were not built. Reading and binding a plan are 13% of a search, and removing them takes a second kernel. Nor was reuse of answers, which gave the prototype 6% on this mix.

## Other costs

These go with [the kernel's figures](../docs/kernel.md#cost). A frame costs about 0.3 ms to refill the caches. A search allocates 3.6 kB. Searches without a radius are three tenths of the mix and over half of its cost.
A delta of 4,000 listings adds a fifth to the cost of searching a base of 200,000. A listing of 400 words takes about 8 kB in a delta, 3.3 kB in a served base and 2.8 kB in a standby one.
