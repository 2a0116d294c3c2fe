# The run for width

We had about 240 core-hours. Two cores for each of 2,000 servers would use them up before the machines had started, so each server gets under half a core, for about twelve minutes.

## A trial on three machines

**The question, written before it.** With 18 servers on a machine of eight cores, how long do the start and a first load take, what do the compilers and the tunnels between machines leave for the work, and which rates should the run try?
One machine has no tunnels, and the simulator has no compilers.

**The answer**, at `6287f652`, with 54 servers, one router and listings of 400 words:

| Measure | Default settings | Without the optimizing compiler |
|---|---|---|
| Starting 18 servers | 26 to 29 s | 12 to 18 s |
| A first load, with the cores full | 4,000 listings a server in 214 s | 2,000 in 99 s |
| The compilers, in a server's first three minutes | 0.09 to 0.19 of a core | 0.01 to 0.07 |
| A machine's tunnel | 0.2 to 0.4 of a core | Not measured |

An idle server used 0.036 of a core. Just after the load, 20 writes a second for each server filled the cores: writes took 17 to 25 s, and 98% of 100 searches a second got a 429.
So the run can load only 1,000 listings a server, and must try writes and searches apart. We had guessed that the tunnels would be the limit, and that doing without the optimizing compiler would make a load much quicker. Neither was so.

## The run

**The questions, written before it.** On 2,000 servers, twenty to a machine of eight cores, with 32 routers:

1. Does the cluster form, load and stay level? One machine cannot hold 2,000 processes or their connections, and the simulator has no handshakes, memory limits or REST layer.
2. Is a server's overhead within 1.25x of that at 288 servers?
3. How many searches and writes a second does it take, and does it refuse the rest without collapsing?
4. Do the promises hold when 20 servers are destroyed?

| The simulator's forecast | |
|---|---|
| Green | 45 to 60 s after the start |
| 1,000 listings a server, of 80 words | 80 to 110 s |
| Searches, beside 5,000 writes a second | All answered up to 2,000 a second, with p99 of 300 to 800 ms. No rate has p99 under 100 ms. |
| Writes | 10,000 a second hold, 20,000 may, and 40,000 fill the cores |
| A loss | Every search is complete, no healthy server is evicted, and write p99 is 4.6 s |

So we expect no collapse, and expect to **miss the targets for speed**.

**The answers.** The cluster formed, stayed level and lost 20 servers with every promise kept. **No rate had p99 under 100 ms, and 40,000 writes a second did not hold.**
The load gave up just before its end, and the first searches timed out. The simulator had forecast neither.

### Method

Commit `be6cc4a6`. `bin/scale` with `per_machine=20 listings=1000 words=80 flat=0 brief=0 seed=4403`, and TLS. There were 100 virtual machines of 8 cores for the servers, 42 of 3 for the routers, three clients and three coordinators.
The one setting that was not the default gave each router two network threads. We took 42 routers, since the simulator showed that with 32 a relay's tunnel would be up to 88% busy.
Each row is one run. `bench` checked every answer's hits, but no totals or facets. `verify` checked those on its own listings, around the loss.

### The start and the load

All 8,000 groups were whole about 45 s after the start command. The slowest machine's servers were then marked down 15 times, and health was red until about 105 s.
The load then ran at 14,000 listings a second, with the servers' cores half idle. With over nine tenths of the 2M stored, each client gave up, since one of its bulks had waited for 180 s.
The steps below ran on that index. One reading of balance in the load was 1.32x, for a word with a mean of 33, on the slowest machine. Health was yellow.

### Rates

| Searches; writes a second | Seconds | Answered | p50 / p99 ms | Write p99 s | A server's cores |
|---|--:|--:|--:|--:|--:|
| 200; 2,000, with no warm-up | 10 | 16% | Over 10,000 | 8.0 | |
| 1,000; 2,000 | 10 | 76% | 649 / 2,024 | 1.1 | |
| 2,000; 2,000 | 10 | All | 534 / 1,331 | 1.0 | |
| 4,000; 2,000 | 10 | 89% | 772 / 1,707 | 1.0 | |
| 500; 2,000, through the loss | 100 | All | 140 / 411 | 2.5 | 0.19 |
| 100; 10,000 | 15 | All | 252 / 487 | 1.2 | 0.23 |
| 50; 40,000 | 10 | All | 3,273 / 8,471 | 12.9 | 0.28 |

In the first row the other searches timed out or got a 429, and in later rows they got a 429. The first four steps began late, so their cores were not read.
At 40,000 writes the machines were 90% busy. Every write was acknowledged, but the queue grew for as long as the step lasted.

At rest afterwards, a server used 0.032 of a core, against 0.039 in [the run on 288](the-run-for-rate.md), whose servers had 200 times as many listings. We have no such pair under equal load. A server took 600 MiB, and a router 1,450.

### The loss

One machine, with 20 servers, was destroyed. No search of `bench`'s 50,023 failed or was partial, and the worst second's p99 was 684 ms. Its slowest write took 4.0 s, and `verify` saw a stall of 6.3 s.
All 237 groups had three copies again within 75 s, of which 60 are the grace, and health was green at 82 s. The worst word stayed under 1.23x, and an audit of five words in 1,980 real indexes agreed.
Three `verify` clients recorded 5,281 writes and 4,685 searches, of which two failed. Every promise that they checked held.

### Why the load gave up

The causes are read from the logs, mostly the new `Slowest write` lines, and from the code. **No fix has been run on machines.**

| What the logs show | Cause | Fix, and its test |
|---|---|---|
| For a minute nearly no write was logged, and words such as "the" and "and" were in the way. A server went down or up about every 1.5 s. | Each flap, and each late host of a branch, opened a new term of the bank. A term raises no cap until every server has answered or is late. That none got so far is inferred from the root's silence. | Such changes end a term only after 8 ms for each server, or 16 s here. A start or a drain still does at once. `StewardTest` |
| The slowest writes then nearly all went to one machine, which was full. Its leaders logged about 7 writes a second, and so did all others. | Each bulk of 1,000 had ten listings for that machine. | None. A load with a fixed number of bulks in flight goes at its slowest leader's pace. |
| Those writes were declined up to 50 times, often as `INCOMPLETE`, and given up after 50 s. | Each leader had 128 parts renewed every 0.8 s. It forgot a part, and its place in line, if that took over 2 s. | Fewer are renewed, down to 16, while turns are slow to come: `WaitlistTest`. A part waits until its bulk's deadline: `PendingPartTest`. It keeps its place for 20 s, which has no test. |
| The steered words grew from 1,900 to 30,000, and later to 51,000. | When words left the list, each loan counted as six listings of every unlisted word. Seven loans filled the cap of 41, so every rare word was refused and then listed. | A loan counts as what it really allows. `LedgerTest` |

The simulator shows the same declines with 48 servers of 0.4 core, two of them four times as slow. These are new listings a second, over steps of 10 s, for one seed:

| | Steps |
|---|---|
| Before | 684, 695, 240, 143, 138, with 500s from the fourth |
| Places and deadlines kept | 735, 690, 237, 103, with 500s |
| Also fewer renewals | 817, 738, 428, 474, 419, 477, 356, 290, 331, 331, with 13 writes refused and no 500 |

The idle minute after the load was no stall: `bench` was started only at its end.

### Why servers flapped

All 15 marks were of two servers, which one group each had evicted. That was enough for the coordinators to mark a server down once probes of 1 s had failed for a second. A probe of a down server waits 5 s, so it was soon up again.
Now half of its groups must have evicted it. [The bug's file](bugs/starved-machine-is-evicted.md) has the test. The fix has not been run on machines.

Twelve live servers were evicted from some of their groups during the load, and rejoined. Those outside the slowest machine were on machines that logged stalls of over a second in the same minute.

### Why the first searches timed out

The search code was cold. No rehearsal ran, since that needs 20,000 listings a server, and the servers had answered little but counts.
In the first ten seconds, a slow frame on an ordinary machine took 6 ms to search and waited 65 ms for a core. On the slowest machine it took 14 ms and waited 200.
Frames queued for up to 7 s on the first, and 15 s on the second, and every search waits for the slowest. The ordinary machine had caught up after 15 s, and the slowest after about 25.
The cluster had also had no writes for 67 s, and idle connections close after 60, so the routers were probably making their handshakes again.

This is not fixed. A lower threshold would have had 42 routers rehearse in the slowest part of the load, and we could not try that on machines. Start a cold, crowded cluster at a few searches a second.
