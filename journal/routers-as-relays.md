# Routers as relays, on one tick

**Problem.** [On 288 servers](two-hundred-and-eighty-eight-servers.md), framing took two thirds of a server's CPU at 500 searches a second. [Four servers relayed for each range](relays.md) and forwarded
reads and writes too. All 20 servers that were accused of being dead in an overload were relays.

Unless it says otherwise, each figure is one run of [the scale simulator](../docs/scale-simulator.md) with seed 1, in steps of 1 or 2 s. A step's p99 depends on one or two stalls, so 20 ms is noise.
The usual cluster has 288 servers of one core, 50 routers of two, 20 µs a search and no writes.

## Who relays

| Option | Verdict |
|---|---|
| Servers | At 8,000 a second the busiest had 16,000 messages a second and 1.4 cores, and set everyone's peak. |
| A new kind of process | Not built. It needs 22 more machines here, their addresses and spares. A router that no client uses is the same thing. |
| **Routers** | Chosen. The busiest takes 0.73 of its two cores, and the mean one 0.36. They are connected to every server anyway, for hits. |

Routers had to learn of each other. In the map, each start and stop would be a version for 2,000 servers to handle. A server that kept the list would have more messages with more routers.
So coordinators keep it in memory. Duties follow from it by rendezvous hashing, and two routers that disagree only make more frames.

## Roots or none

`4c0615f5` has both.

| | Frames a second at a server | p50 / p99 ms at 500 a second | At 8,000 | A server's cores at 500 | Messages a second at 8,000: mean router, busiest |
|---|---|---|---|---|---|
| Servers as relays | 730 | 25 / 58 | 717 / 1,024, with 5,958 answered | 0.28 | 5,000, 5,500 |
| Routers, no roots | 102 | 22 / 59 | 49 / 92 | 0.09 | 10,100, 18,200 |
| **Routers, four roots** | 101 | 29 / 67 | 39 / 75 | 0.09 | 5,100, 10,200 |

Roots cost 7 ms under light load. Without them the messages grow as routers times ranges.

Without a shared tick, a search would wait for the worst placed of 18 relays, which is nearly a whole tick. Wall clocks may be far apart, so routers take the time from a coordinator's replies.

## What each later change gained

| Change | Case | Before | After |
|---|---|---|---|
| A relay sends once all its askers have | p50 ms of three steps, with 5,760 writes a second | 43, 47, 53 | 40, 40, 47 |
| LZ4 on relayed frames | Bytes a plan in a frame of 80, on a real core. It takes 0.45 µs a plan, and 0.23 to undo | 208 | 80 |
| No relay is replaced while the servers are full | The worst second's goodput in `LoadRig`, with 50 routers and 4 ms searches at five times the peak | 1% | 96% |
| A relay relieves no slow server above 70% busy | Answers a second, and p99 ms, offered 80,000 | 12,362; 1,204 | 15,987; 175 |

## Spares

A spare asks the same servers, so they must know which searches they have answered. A tick's number does not tell, because the spare joins other frames than the relay did.
So each job has an id. Equal jobs that merge get a new one, or a later search could be given an answer from before it began.

At 11,000 searches a second, which is 70% of the peak, no search through a live router failed. The worst second's p99 was 80 ms with no fault, 94 when a root was cut off, 133 for a relay, and 135 for a machine of four servers.

On real processes, six routers and four servers on four cores, a frozen relay cost a p99 of 477 ms and 190 refusals. We guessed that the spare was slow because it had never run that code, and added the drills.
In the next run neither a freeze nor a kill stood out. But that run was at a lower rate on a busier machine, where most seconds' p99 was 100 to 200 ms, so the gain is not proved. Drills cost up to 7 frames a second.

## What failed, or gained nothing

- **Sending as soon as every asker had.** Quick answers stopped searches from overlapping, so routers left the tick, and a server got 200 frames a second. An early frame now uses up its tick.
- **A hedging budget of 10%, hedging reads after 10 ms, and checking frames every 2 ms.** None moved p99 by more than 7 ms.
- **Each router's part of the credit from its present demand.** The others' was a round trip old, so when all rose at once, each took several times its part.
- **Summing demand up two tiers.** On starved cores, routers and roots kept changing to spares, and were counted by way of each. 135 waiting clients got 429s. The count is now held to the roster's.
- **Covers through relays are dear.** A router that asks everyone adds a cover to a request that it makes anyway. A relay's mostly go outside its range, as twelve requests that together cost six servers' work.
  We first blamed the relays' own load for the fall past the peak.

## Fifty routers against three

These are answers a second when 45,000 are offered, at 48 µs a search. The three routers have eight cores each.

| Servers | 3 routers | 50 | Ratio |
|---|---|---|---|
| 24, [before](admission-by-credit.md#each-part) | 5,800 | 1,800 | 31% |
| 48 | 10,082 | 7,005 | 69% |
| 48, on machines of equal speed | 11,357 | 9,261 | 82% |
| 144, where the three are themselves the limit | 6,937 | 8,841 | 127% |

So a small cluster misses the target of 90%. Fifty routers cannot batch their reads of hits: a server had 850 requests a second against 78. That falls as servers are added.
And three routers that ask directly can cheaply cover the slowest machine, which relays cannot.

## 2,000 servers

With 100 routers, one network thread each and no compression, 30,000 searches a second filled the simulator's 17 GB before its first second ended. By arithmetic, a root's network thread was full.
The next runs had compression, two network threads on routers of four cores, and no tunnel, whose one thread belongs to those virtual machines. Servers had two cores and 200 listings, and there were no writes.

| Routers | Ranges | Frames that a router may have out | The last second: answers; p50 / p99 ms | Cores: server; mean router, busiest |
|---|---|---|---|---|
| 100 | 68 | 8 | 29,057; 92 / 150 | 0.90; 1.2, 2.1 |
| 125 | 100 | 24 | 30,042; 80 / 114 | 0.91; 1.1, 2.2 |

The rate holds for the 3 s that were run, but p99 is over 100 ms. Merging takes a relay half a core, on one thread.

## When a duty changes hands

Routers report to the coordinators each second, hear of each other and the time, and work out the same duties. One that has gone is dropped within 6 s, and a new one is passed over for its first 30 s.
So, for ten minutes, is one that adds over 1.4 times as much to a frame as the median router does, plus 1 ms. Only the slowest quarter can be, and none is judged while the median one adds 15 ms.

Each duty has two spares. One is asked at once if a connection breaks, and after about 40 ms of silence, within [the budget](../docs/fan-out.md#late-and-dead-servers). While the cluster is strained, frames usually take 250 ms, or many live peers miss pings,
that waits until the relay has been silent for 0.3 to 1.6 s. Only when all three have been does the asker do the work itself. A relay that answers nothing but pings has one frame in 500 ms tried at a spare, once it has taken
three times as long as is overdue, or 750 ms, and never while the servers are full. Servers keep their last second of answers, up to 4 MiB, and give a spare those for the same search, map and shares, if their leases still hold.
So the range is not searched again. Every 32nd frame, once answered, goes through the first spares as well, to keep them warm. Whatever a relay leaves out, its asker tries directly.
