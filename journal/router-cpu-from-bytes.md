# A router's CPU: queries from bytes, and pages where they end

**Problem.** A router took 102 to 129 µs a search on a saturated machine, against a goal of 60. [Earlier passes](reading-only-the-query.md) had left no method above 1%.

**The goal is still missed.** These changes take off 9 to 13%.

**Method.** Routers of several builds ran beside the same servers, all on four cores of a shared 32-core AMD EPYC machine at a load average of 55 to 150. An open-loop client replayed the benchmark's searches to one router at a time, in turns of 2 s, and checked only that answers were complete.
The cache of hits was cut to half to three quarters of the listings. A figure is the median over 7 to 12 turns of the CPU of all threads but the compilers', and a ratio is the median of the turns' ratios. The machine's load alone moved one build from 77 to 130 µs, so compare only within a row.

| Setting | Before | With the first three changes | With all but the rendering | With all |
|---|--:|--:|--:|--:|
| 3 servers, 80,000 listings, no TLS, 18,000/s | 75 µs | 72, 0.96 | 69, 0.91 | |
| The same again | 82 | 80, 0.93 | | 73, 0.87 |
| 12 servers, 48,000 listings, TLS, 9,000/s | 108 | 104, 0.96 | 99, 0.90 | |
| The same again | 105 | 102, 0.97 | 97, 0.91 | |
| The same, on a busier machine | 111 | 106, 1.00 | | 102, 0.91 |

*Before* is 0c151354 with the first three changes taken out, which is the search path of 30197963.
Under `bench`, with 20 writes and about 5,000 searches a second for each of two routers, the first and last builds took 121 and 105, 103 and 91, and 101 and 90 µs in three periods of 10 s. The four cores were overloaded, and p99 was 3.3 s. Of 530,280 answers none was wrong, stale or partial, and 80 were checked exactly.

## What each change gains

The first three were measured only together. With every hit cached they gave 0.90.

| Change | Alone |
|---|---|
| A page's cached hits are found without the reads' loop (e7c151fa) | That loop: 7.5 → 4.5 µs, and 4.2 → 0 with every hit cached. About 1 of that moves to the search loop. |
| A frame's early replies are noted without waking its loop (4057946f) | Not measured apart. The network thread took 0.6 to 1.1 µs more. |
| Less repeated work in parsing, packing and writing (e7592935) | The I/O thread: 2 to 6 µs less. Its table of pages goes by identity hashes, which made the scale simulator's runs differ until that replaced them. |
| **Common queries are read from their bytes** | Parsing and packing in a loop: about 7.7 → 5.6 µs, and 8.8 → 5.4 kB. With the next row, 0.94. |
| **The kernel is not asked for a search's age** | 2.6% of the profile → 0.9%, which is now mostly the first touch of a connection |
| Frames use no streams, and queries no Lucene tokenizer for the standard analyzer | The search loop: about 1.2 µs of 17, with 12 servers |
| A response's pieces are encrypted without being joined | The copying was 2.4% of the profile with whole listings. Not timed. |
| **A small page is rendered by the thread that gathers it** | 0.93 and 0.97, with no higher p99 |
| **The cache's arrays fill regions of the heap** | The longest pause while it fills with whole listings: 154 → 57 ms, in one run. Its arrays of 256 KiB had been copied by each young collection. |

**Queries from bytes.** `CommonQueries` knows how `bool` and seven kinds of clause are usually spelled, and hands their values to the code that the full parser uses. Any other clause or option goes to that parser, and so does the whole body after an error. A test compares the two plans for 160,000 random and damaged queries.
It still builds nodes, which are then packed. Making packed terms at once might save 2% more, and would need a second copy of the rules that flatten a `bool`, on which the rounding of scores rests.

**Dates.** A write must be dated before its first read, which can let in the rest of a large request. A read of up to 2 KiB opens no TCP window. So a connection whose last request changed nothing is dated after such a read, if at all, unless its thread has stalled for 50 ms.

**Rendering.** The render thread is gone. In return the search loop does half as much again, so at 18 µs a search one router ends near 55,000 a second, and a full frame holds that loop for about 9 ms. Large pages still go to workers.

## Tried and dropped

| Option | Result |
|---|---|
| The parallel collector | 0.95 in two runs, 0.99 with whole listings, and 1.01 once the render thread was gone. A full collection paused for 84 to 106 ms. |
| Prefetching new objects for writing | 0.95 to 1.01 in five runs |
| A young generation of 24 MiB | 1.15 |
| Java's own inlining and object headers | 1.00 |
| Java's TLS in place of BoringSSL | 1.04 |
| Passes over the sockets up to 6 ms apart | 1.01, and 12 ms more at the median |

A wrong guess was that the router decompresses and filters sources. Servers do both, and whole listings cost a router only their copying.

## What is left

From a profile with kernel time, at 69 µs, with 3 servers and no TLS, while there was still a render thread. The floors are estimates.

| Part | µs | Floor |
|---|--:|---|
| Clients' sockets: a read, a write and polling | 12 | The same. On loopback the write includes delivery. |
| Servers' sockets, frames and waking threads | 14 | 6, with a quarter as many frames |
| Parsing and packing | 12 | 6, as in a loop |
| HTTP, routing and the chain of futures | 12 | 4 |
| Merging, cached hits and fetching the others | 11 | 6 |
| Rendering | 7 | 3 |

So this design's floor is near 37 µs, and TLS adds about 9% for clients and 3% for twelve servers. Most of the gap is first touches of memory: a request waits for tens of milliseconds, and its objects and its connection's are cold when it ends.

## A relay's cost

One router relayed for another to 12 servers, with TLS, in three pairs of turns of 6 s.

| Searches/s | The relay's loop, ms/s | Its network thread |
|--:|--:|--:|
| 500 | 86; 82; 75 | 139; 136; 125 |
| 9,000 | 101; 100; 93 | 135; 138; 129 |

At 100 frames a second, that is about 165 µs for each request and its reply, on cold caches. Each server's answer to one search adds 0.1 to 0.5 µs: the range is wide because frames were fewer at the higher rate.
So relays and roots pay for messages, and hardly for searches. In the simulator, with 100 ranges, the busiest router's network threads took 880 ms a second and its loop 195. Only fewer ranges or fewer ticks would change that much. One stall was [found and removed](choosing-duties-quickly.md).
