# Twelve and forty-eight machines

These runs had the method of [the later ones](forty-eight-machines-again.md#method). They were the first on separate machines since the index, the fan-out and
placement were rewritten. The two clusters ran side by side for about 40 minutes. We left out one router machine that lost 40% of its time to other guests, and no server.

## Every ladder

Each cell is the offered searches a second, then p99 in ms. A star marks a step with 429s. Steps last 15 s.

| Servers | Fan-out | State | Steps |
|---|---|---|---|
| 12 | Direct | `e7c2a4b`, just loaded, shedding on; the worse router's p99, or one router's for the last | 2,000: 161; 4,000: 237; 6,000: 432\*; 8,000: 800\*; 10,000: 681\* |
| 12 | Direct | `3bcc3de`, a minute after a restart | 4,000: 50; 6,000: 71; 8,000: 476; 10,000: 150; 12,000: 507\* |
| 12 | Direct | Warm | 6,000: 53; 7,000: 57; 8,000: 75; 9,000: 78 |
| 12 | Direct | Warm | 9,000: 70; 10,000: 214; 11,000: 95; 12,000: 291; 14,000: 498\* |
| 12 | Relays | Warm | 5,000: 65; 6,000: 79; 7,000: 1,102\*; 9,000: 135 |
| 48 | Relays | `e7c2a4b`, just loaded, shedding on; one router's p99 | 3,000: 1,107\*; 5,000: 1,949\* |
| 48 | Direct | `3bcc3de`, a minute after a restart | 3,000: 90; 5,000: 94; 7,000: 228; 9,000: 197\* |
| 48 | Relays | The same, next. We attached a tool to every server in the third step. | 3,000: 78; 5,000: 101; 7,000: 1,489\*; 9,000: 690\* |
| 48 | Direct | Slow servers had shed up to 15%, and moves were then stopped | 5,000: 76; 7,000: 90; 9,000: 417; 11,000: 319\* |
| 48 | Direct | The code of `a90a929`, a minute after a restart | 5,000: 86; 6,000: 97; 7,000: 122; 8,000: 240; 10,000: 216\* |
| 48 | Relays | Warm | 4,000: 84; 5,000: 141; 6,000: 2,101\*; 7,000: 732 |

Measured from outside, over about half a minute around the steps of 7,000 and 8,000 on 48 servers, the median of all 70 machines was 56% busy and the busiest 81%. Around
9,000 on 12 servers, the busiest of those was at 61%.

## Shedding lost

With [shedding](shedding-listings.md) on, no step held. Pacing its moves at 25 a second for each group did not cure that: 6,000 searches a second on 12 servers had p99 of 435 and 143 ms, against 71 without.
On 48 servers at full pace, it moved 620,000 listings in under two minutes, and a quarter of 4,000 searches a second were refused. Once its moves were stopped, 7,000 held,
which no other run on 48 managed. So an uneven share may be worth about a sixth, if it can be reached slowly. That is one step against two.

## Where the time goes

On the slowest of 48 servers, at 9,000 searches a second, the kernel was 66% of the samples: matching 17, compiling the plan 15, facets 13 and ranking 11. The network threads were 8%,
and reading hits 6%. The machine was full, with 9% of its time stolen, while a fast one was 64% idle. Tunnels and the operating system added about 0.3 cores to each server's machine.

A server's search threads spent about 75 µs on a search. Two cores at that cost would give under 27,000 a second with nothing else to do, so 30,000 needs a cheaper search or faster cores.

A router's samples were 32% HTTP threads, 27% network threads, 22% the fan-out and 7% rendering. From 5,000 to 10,000 a second, four routers together went from 4.1 cores to only 4.8.
Most of their cost is in waking up, for frames and replies, and not in searches.

## Bad seconds near the peak

In a bad second, the search threads' CPU nearly doubles on all servers at once, at the same offered rate. Pauses for garbage were under 40 ms in the seconds that we looked at. So we suspected covers:
a late server's shares burden its neighbours, which fall behind in turn. Through relays such a spell lasts seconds. One began in both clusters in the same second, so the trigger can be outside.

We tried two cures on 12 servers, each alternating with the usual rule within one run. Neither is kept, and the cause is not proven.

| Searches/s | Rule | p99 of each step, ms |
|---|---|---|
| 10,000 | Overdue at twice the median plus 25 ms, as usual | 79, 449, 80, 86 |
| 10,000 | Four times, plus 25 ms | 93, 92, 116, 103 |
| 10,000 | Four times, plus 100 ms | 128, 161, 114, 148 |
| 11,500 | As usual | 391, 94, 466, 84, 524, 104, 259 |
| 11,500 | While several servers are behind, cover only silent ones | 92, 354, 248, 297, 102, 154, 203 |

## The rebuild is still felt

Two machines of 48 were destroyed 18 s into a run of 4,200 searches a second. Times are in ms.

| Seconds into the run | Median second's p99, ms | Slowest search | Slowest write | 429s |
|---|---|---|---|---|
| 0 to 20 | 92 | 189 | 2,562 | 0 |
| 20 to 40 | 97 | 338 | 1,302 | 0 |
| 40 to 60 | 189 | 918 | 540 | 381 |
| 60 to 80 | 200 | 315 | 394 | 0 |
| 80 to 100: copies and moves begin | 571 | 2,851 | 2,547 | 35,316 |
| 100 to 120 | 639 | 1,262 | 3,058 | 38,833 |
| 120 to 140 | 573 | 877 | 1,578 | 31,366 |
| 140 to 160 | 551 | 1,139 | 2,025 | 33,864 |
| 160 to 180 | 459 | 844 | 1,578 | 22,251 |
| 180 to 200: green at the end | 417 | 684 | 770 | 12,436 |
| 200 to 220 | 261 | 737 | 415 | 1,209 |
| 220 to 280 | 135 to 171 | 408 | 339 | 0 |
| 280 to 340 | 79 to 98 | 174 | 279 | 0 |

While 424,000 listings moved and 24 groups were copied, 14 to 22 of the 46 machines had no idle time. On the busiest, the record store's flushes and compactions took up to half a core, and
indexing and folds as much again. Nothing paces the store's threads. The rebuild ended with two minutes of its allowed five to spare, so a slower pace is the next thing to try.

## Other findings

- The first 240,000 listings of the load into 12 servers took 76 s, because 58,000 writes waited for balance. The rest came at 10,300 a second.
  In the first 40 s the worst word was seen at 1.35x on 12 servers and 1.38x on 48, with every node up.
- A server that restarted under 4,200 searches a second took about 65 s to be in sync everywhere. We froze another too soon. They shared groups, so health was red and some writes waited for it.
- All 48 servers, restarted together without load, were green in about 70 s.
- On 12 servers at 4,200 a second, two busy loops on one machine for 40 s of a 70 s step left the step's p99 at 69 ms.

## Mistakes in measuring

- Every start of `bench` had p99 of 1 to 5 s for its first three to five seconds, on warm servers too, probably from opening thousands of TLS connections at once. So these runs cannot tell how quickly a cold
  cluster is ready. In the first 10 s of searches after the load, at 2,000 a second on 12 servers, p99 was 1.4 s at one router and 3.5 s at the other.
- Steps are 5 s apart, so we did not see the first seconds after an overload. The next steps' p99 was 91 and 205 ms.
- Faults were measured without relays, except by `verify`, whose routers used them. Adding and draining servers, `timeout=50ms` and costly searches were not run.
