# Four hundred million listings

## A trial at a 48th of the size

**The question, written before it.** We can have 2,048 cores for under half an hour, once. Which shape can load 400M listings in that time and fit them, with minutes left to search: 2,000 servers, seven to a machine of six cores, or 288 servers with such a machine each?
One machine cannot say. Shared virtual machines are slower, their tunnels cost CPU, and each has 4 GiB and a small disk. Our own disk has no room for 8M listings beside the other work.
The smallest cluster that answers is six such machines for each shape, with one router and one client, which is the large run's ratio.

**The answer: 288 large servers.** Both trials ran `44b17a0c` at once, with listings of 400 words.

| Six machines of six cores | 42 servers | 6 servers |
|---|--:|--:|
| The servers' CPU for a listing | 4.7 ms, in the first three minutes | 1.05 to 1.2 ms |
| Listings a second | 5,600, with the cores full | 17,000, with 44% of the cores idle |
| So 400M would take, on 48 times the machines | 25 minutes | 8 minutes, at this width's pace |

Each small server compiles the same code for itself, and its compiler waits for a core behind the load. We ended that trial after four minutes, so its later pace is unknown, but it would have had to halve its cost to leave time for any search.
The six large servers loaded 8.34M listings. Each then had 13.5 GiB resident, 14 at its peak, and 15 GiB of files, 16.4 at their peak. A search cost each 0.2 ms.
Beside 833 writes a second, p99 was 40 ms at 3,000 searches a second, and 150 to 180 at 6,000, in steps of 30 s. At 9,000 the two small clients could not keep up.

**What we had not expected: the hosts took up to 64% of a machine's CPU,** for minutes. One such router of two held nearly all the bulks, and when it was destroyed the load stopped, since `bench` went on sending to it. `bench` now leaves a router that does not answer.

## A trial of width

**The question, written before it.** Does a large server's load keep its pace on 36 machines, where bulks are cut into small parts, relays are in use and the slowest machine is slower? And does the whole script work, from choosing machines to the loss of some?
Six machines have none of that. 36 is the least with three ranges and five routers.

**The answer.** 9M listings loaded in 182 s: 1,800 a second for each server at best, and 1,400 once two machines had lost half of their CPU. That would be 17 minutes for 400M.
A probe of 10 s ranks machines by speed, but did not foretell which would be stolen from.

Searches were far worse than forecast: beside 5,000 writes a second, which is the goal's rate for each of 288 servers, p99 was 460 to 490 ms at only 4,000 a second. [Covers were waiting for the slowest index](giving-way.md), which we fixed before the run.

## The run

**The questions, written before it.** With 400M listings on 288 servers of five cores:

1. Does the load end, level and whole, and how near is it to what the cores allow?
2. Does the cluster take 40,000 writes a second with p99 under 1 s, and what rate of searches beside them has p99 under 100 ms? What does it do when offered the goal's 30,000?
3. Where does the time go in each phase, and why are the last machines last?
4. Do the promises hold when 20 servers of one zone are cut off at once?

No smaller cluster has the memory or the disk for 400M. This one has 1,750 cores, which we can have for half an hour. If the load has not ended with nine minutes left, we stop it and search what is there.
Its scripts are first tried on eight small machines, since each names its own host.

**The answers.** The cluster loaded all 400M in 17 minutes, stayed level, and took 40,000 writes a second in every step. **No rate had p99 under 100 ms: at 2,000 searches a second it was 700 ms, and write p99 was 2.9 s.**
It answered at most 8,700 a second, and refused the rest without collapsing. No answer that was checked was wrong.

### Method

Commit `a83cc023`, `bin/scale` with `per_machine=1 listings=1388889 words=400 seed=1012 brief=0 flat=0 bulks=6 bulk=10000`, and TLS. Each figure is from this one run.
**The listings and writes are the goal's, but the servers are 288 and not 2,000,** as the trial above found that we could not load that many in our time.

We started 352 virtual machines of five cores and 20 GiB, and gave back the 11 that a probe found slowest. The rest were 288 servers, 30 routers, 20 clients and three coordinators. The probe's speeds still differed by 2.4 times.
Servers had `-Xms2g -Xmx2g` and routers `-Xms6g -Xmx6g`. The marks for a full disk were raised to 97% and 99%, since the disks report ten times the size that can be used. A cover's cost was set to the 20% that later builds work out.

Three minutes into the load we drained the four machines that were most stolen from, so **the searches met 284 servers**. That was a mistake: the load had already sped up by itself, and the drain took 19 minutes.
Its last group was still moving during the first three steps of searches. With its trials, the run took 970 core-hours.

### Where the time goes

`bin/scale-time` gave the machines' shares, and the routers' `Searches:` lines the parts of a search. The shares are of the servers' cores. *Sending* is network threads, interrupts and the tunnels between machines.

| Phase | Took | The limit | Half; 90%; the last | Computing, sending, disk, stolen, idle | What was waited for | Why the last were last |
|---|---|---|---|---|---|---|
| Start | 15 s, until the load began | 4 s, the median machine's own start | 4; 7; 13 s, of 321 machines | Shorter than the meter can show | Every server's joining | A slower machine: the last then had 65% stolen |
| Load of 400M | 1,044 s | 330 s | 986; 1,043; 1,044 s, of 20 clients | 35, 15, 2, 12, 36% | The slowest member's index, in 98% of the slow commits that were logged | Slower machines. Every bulk needs every server, so all end together. The fullest four had 34 to 51% stolen. |
| Searches at 2,000 a second | | 12 ms | Typical 253 ms; the slowest 1%, 700 | 26, 15, 2, 13, 44% | The next table | Stolen machines, and their neighbours' waits for edits |
| At 6,000 | 5,679 answered a second | 12 ms | 464; 1,220 | 42, 13, 2, 12, 31% | The same | The same, and stolen routers |
| At 12,000 | 7,530 | 14,500 a second | 591; 2,002 | 46, 13, 1, 11, 28% | The same | The same |
| At 30,000 | 8,733 | 14,500 a second | 594; 1,706 | 50, 14, 1, 10, 25% | The same | The same |
| Bulks of 200 writes, in the first of those steps | 39,960 writes a second | 20 ms | About 760; 2,902 | As that step | The slowest member's index, in 98% | Ten servers caused 55% of the slow commits. The slowest writes were overtaken edits of busy ids, sent twice more. |

The limits are counted so:

- **The load.** Six such servers took 1.05 ms of CPU a listing, and these had 1,270 cores that were not stolen. Here a listing took 1.9 ms, at which full cores would need 590 s. We took 3.2 times the limit.
- **The rate.** A search cost a server 0.2 ms. Of its five cores, 0.6 were stolen and 1.5 went to writes and the network, which leaves 14,500 a second. We answered 60% of that. **The goal's 30,000 needs twice these cores.**
- **A search's time.** It makes five round trips of about 2 ms: to its router, a root, a relay, the servers, and for its hits. Searching took 2 ms. The typical search took 21 times the limit.
- **A write's time.** About five such trips, a sync and the index's step. That is an estimate.

| A search's ms, as its router saw it | All | Before a cover | Travel | Waiting for edits | Ticks | Fetching hits | Before a spare relay | A server's queue and cores | Searching |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 2,000 a second: typical | 250 | 84 | 51 | 41 | 28 | 23 | 8 | 11 | 2 |
| The slowest 1% | 597 | 321 | 66 | 63 | 33 | 40 | 34 | 28 | 1 |
| 6,000: typical | 460 | 172 | 113 | 47 | 49 | 33 | 3 | 32 | 4 |
| The slowest 1% | 1,128 | 178 | 153 | 32 | 88 | 51 | 560 | 38 | 3 |
| 30,000: typical | 582 | 225 | 145 | 38 | 53 | 33 | 1 | 71 | 6 |
| The slowest 1% | 1,563 | 226 | 766 | 15 | 383 | 41 | 65 | 32 | 9 |

*Before a cover* is the time spent waiting for a server that did not give the answer in the end. These are means over the routers' windows of 10 s, so their slowest 1% is lower than the clients'.

### What stands in the way

**The machines mostly waited.** At 2,000 searches a second, searching is under 1% of a search's time, and 44% of the cores are idle. A cheaper kernel would gain nothing here.

| In the way | The measurement | What could be done |
|---|---|---|
| With 284 servers, the typical search meets the worst machine. | The median server had 9% stolen, 31 had over 30%, and the worst had 60%. A relay's median server answered in 10 ms and its last in 66. | Rest a stolen server for as long as it is stolen from, and not frame by frame. |
| Covers still wait for edits. | [Giving way](giving-way.md) was in this build, and the wait was still 41 ms. The server that was last most often had 12% stolen, and its slow frames waited 55 to 73 ms for edits. | Split that wait in the log, into the poll, the cover's own index and the owner's word. We do not know which it is. |
| Hedges run out just when they are needed. | A relay paid for 106 of 227 overdue requests a second at 2,000 searches, and 15 of 266 at 12,000. The rest waited 110 to 190 ms, which fits the time before a cover. Stolen time counts as no slack. | Price a hedge at its cover's real cost, which is 2.4 searches here and not 5.5. Charge nothing for a cover that only waits for an edit. |
| Three hops through routers that are stolen from too | Travel is 51 to 145 ms, where the round trips need 8. Routers had 19% stolen, and the worst 63%. | Routers on dedicated machines. |
| A write, and so a load, waits for the slowest of three indexes. | 36% of the cores were idle in the load, while the fullest machines were at 88%. | [Let a slow member index later](a-wide-load.md). |

Stolen time does not explain every slow index. In one step, 75 of 259 slow commits waited for a machine that had under 15% stolen, and we did not find why.

Leads were handed over about 300 times a minute in the load, and 16 to 56 times a minute under the steady writes, for which that was not meant: a group with busy ids passes the rate that counts as a load. Each handover can hold a group's writes for 1 s. Later builds count only new listings, and keep a moved lead longer. Neither change has been run on machines.

### The promises

| | Measured |
|---|---|
| The load | The count was exactly 400,000,032. The worst tracked word was at 1.28x in the first minute, with a mean of 32, and at 1.004x in the end. Five words in the 284 real indexes agreed. |
| Answers | `bench` found none of 3.3M searches wrong, stale or partial, counting 1.6M that got a 429. It checked every hit, but no totals or facets. No probe missed a write after 2 s; under overload some got only 429s for 5 s. |
| Herding for 25 s, at 2,000 searches and 40,000 writes a second | No search failed. p99 was 682 ms, write p99 3.9 s, and the worst word 1.004x. |
| 20 servers of one zone cut off at once, at the same rates | No answer was partial. Over 90 s, 1,100 of 180,000 searches got a 429 and two writes a 503. p99 was 1.8 s, and the slowest write took 10 s. |
| The rebuild | It began when the grace ended. **We did not see it end:** 245 groups were still being copied 45 s later, when our time was up. |
| `verify` | **Its three records were not closed,** since it waits for green before its last sweep. We checked copies cut to their whole lines, without the reads of their last 11 s. They run from 65 s before the cut to 21 to 44 s after it, with 4,798 writes and 3,480 searches, and every promise that they reach held. |

One live server was marked down for a few seconds as the first searches and writes began, when its own heartbeats were held up for nearly 2 s. It was back in its groups within a minute.
A server had 13.6 GiB resident and 14 GiB of files at the median, and 15.5 and 15.2 at most.

Drift was not run, and nor was a step with fewer writes, which would have shown how much of the tail is theirs.
