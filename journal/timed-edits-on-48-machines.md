# Timed edits on 48 machines

**The questions, written before the run.** On 48 servers of two cores, 0.3.0 answered the typical search in 41 ms with no writes, and in 211 ms beside 6,670 writes a second. With timed edits and cheaper writes, in turns with 0.3.0 on the same machines:

1. At 4,000 searches and 6,670 writes a second, is p50 under 60 ms and p99 under 150, or is each within 1.3x of the same machines with no writes?
2. At 8,000 searches, is none refused, and is write p99 under 1 s? 0.3.0 refused 28%.
3. Does a steady write cost the servers 3.5 ms of CPU, where it cost 7?
4. Where does the time go now, and why are the last servers last?
5. Do the promises hold beside that load, through one paused and one killed server?

One machine cannot say. Its servers share cores, one clock and one disk, their messages take no time, and their stalls are signals that we chose. Timed edits rest on bounds between clocks, and on how late a real index is.
48 servers is the size at which the fault was measured, and the smallest with four ranges.

**The plan.** A cluster at feature level 18 cannot go back to 0.3.0, so the same machines hold two clusters, each loaded by its own build. One rests while the other is measured, three times each.

## The answers

Figures are medians of three turns, with 6,670 writes a second in bulks of 222. Brackets have the same writes in bulks of 56.

| | Target | 0.3.0 | `c36ab37d` | |
|---|---|---|---|---|
| p50 at 4,000 searches a second | Under 60 ms | 97 (157) | 46 (58) | Met |
| p99 there | Under 150 ms | 272 (496) | 114 (274) | Met; **missed with the small bulks** |
| Refused at 8,000 | None | 16%, in one turn of three | None | Met |
| Write p99 at 8,000 | Under 1 s | 1.4 s | 1.3 s | **Missed** |
| The servers' CPU for a write | 3.5 ms | 5.0 (6.3) | 4.0 (4.4) | **Missed** |

Every promise held through the pause and the kill. **The typical bulk is slower**, at 432 ms against 313.

0.3.0 itself did far better than in the run that set the targets, so its 211 ms, 28% and 7 ms are no baseline for these figures. Smaller bulks bring back over half of that gap in p50 and in CPU. That run also had other hosts, another client and another file system.

## Method

`bin/scale` started and loaded both clusters, with `per_machine=1 listings=200000 words=400 seed=1075 brief=0 flat=0 bulks=5 bulk=2500`, TLS and default settings.
There were 48 virtual machines of two cores and 8 GiB for the servers, six of four cores for the routers and coordinators, and three of four for the clients. We held them for 57 minutes, which is 125 core-hours.
Hosts took a mean of 4 to 9% of a server's CPU, and over half of some machines'. Traffic went through tunnels that use the same cores.

- **A turn** had 15 s at each rate with no writes, and then 30 s at each with them, each pair after a short warm-up. 0.3.0's `bench` drove both clusters, with its `job` mix. Its three parts each send ten bulks a second, and twelve parts made the small bulks, in steps of 35 s.
- **The resting cluster** stayed up, and took 1.2 to 2.8 of the servers' 96 cores. At least 1.2 GiB stayed free on each machine. Both clusters were green before every turn.
- **A write's CPU** is the servers' busy cores with writes, less those of the same build's last step with none, and less the resting cluster's. So it includes the tunnels, and what writes do to searches. It leaves out work that is put off until after the step.
- **Checks.** Of 3.2M searches in the turns, `bench` found none wrong, stale or partial, and no probe missed a write. It checked every hit, but no totals or facets.
- **Not alike.** The new cluster was loaded by an earlier build, and had taken over four times as many writes before the first turn. It was then restarted on `c36ab37d`, and warmed for 130 s. Later commits were not measured.

The two loads ran side by side, and took 418 s for 0.3.0 and 427 s for the other. They do not compare the builds.

## Every turn

Cells are p50 / p99 in ms, in the order of the turns.

| Searches/s | Writes | Build | Searches | Bulks | Servers' cores busy | CPU ms a write |
|--:|---|---|---|---|---|---|
| 4,000 | None | 0.3.0 | 36 / 109; 42 / 177; 36 / 73 | | 23; 24; 23 | |
| | | New | 32 / 57; 36 / 82; 34 / 60 | | 23; 23; 24 | |
| 8,000 | None | 0.3.0 | 43 / 176; 47 / 118; 37 / 63 | | 31; 31; 29 | |
| | | New | 50 / 137; 43 / 102; 38 / 74 | | 31; 31; 31 | |
| 4,000 | Bulks of 222 | 0.3.0 | 86 / 271; 97 / 479; 103 / 272 | 277 / 692; 358 / 2,525; 313 / 1,034 | 56; 57; 57 | 4.8; 5.0; 5.1 |
| | | New | 43 / 94; 46 / 126; 51 / 114 | 432 / 1,456; 390 / 1,037; 487 / 1,238 | 50; 50; 51 | 4.0; 4.0; 4.0 |
| 8,000 | Bulks of 222 | 0.3.0 | 244 / 774; 148 / 720, with 16% refused; 200 / 461 | 424 / 1,382; 375 / 1,190; 511 / 2,099 | 69; 67; 68 | 5.7; 5.5; 5.9 |
| | | New | 79 / 340; 66 / 264; 64 / 220 | 556 / 1,303; 462 / 1,072; 548 / 1,504 | 58; 59; 60 | 4.0; 4.3; 4.3 |
| 4,000 | Bulks of 56 | 0.3.0 | 128 / 342; 179 / 496; 157 / 626 | 303 / 1,128; 396 / 2,116; 352 / 1,143 | 65; 65; 65 | 6.3; 6.2; 6.3 |
| | | New | 54 / 274; 59 / 160; 58 / **1,010** | 358 / 1,594; 411 / 1,357; 378 / 2,615 | 53; 54; 52 | 4.4; 4.5; 4.3 |

In the step of 1,010 ms, one router had 57% of its CPU stolen. The slowest 1% took up to 1,279 ms there, and at most 203 at the other five. The 274 ms came from that step's last ten seconds, and we did not find why.

We added the small bulks during the run, when 0.3.0's write cost 4.8 ms and not 7. A bulk of 56 gives a group about one write, as a bulk of 200 does among 288 servers. Their clients had only the quick compiler.

### Before those turns

The new cluster first ran a trial build, with [an earlier rule for the notice](timed-edits.md) and settings that could be switched. No search was refused or found wrong.

| Build | No writes: 4,000; 8,000 | With writes: 4,000; 8,000 | Their write p99 | CPU ms a write |
|---|---|---|---|--:|
| The trial | 32 / 59; 42 / 121 | 52 / 125; 88 / 210 | 1,075; 1,029 | 4.7 |
| 0.3.0, eleven minutes later | 37 / 73; 47 / 99 | 99 / 275; 154 / 517 | 1,680; 1,336 | 4.8 |

Between those, the trial took each setting in turn, in steps of 20 s at 4,000 searches a second with writes.

| Setting | p50 / p99 ms | Write p99 ms |
|---|---|---|
| As built; the first step ran under a profiler on two servers | 56 / 126; 57 / 117; 51 / 111 | 1,144; 816; 764 |
| No waits, which is unsafe | 47 / 110; 51 / 110 | 719; 756 |
| Early answers are not held, which is unsafe | 63 / 152; 61 / 185 | 1,234; 1,050 |
| A wish halves in 8 s, not 2 | 61 / 146; 56 / 120 | 968; 895 |
| The longer of the followers' wishes | 54 / 170; 50 / 102 | 738; 891 |
| A notice of at least 150 ms | 46 / 135; 54 / 496 | 1,288; 1,160 |
| At most 100 ms, and none for an edit's age | 59 / 171; 49 / 117 | 705; 809 |

So the waits that are left cost about 5 ms. The final build's longer notice probably bought most of its 0.7 ms of CPU, and may be why its write p99 is higher than the trial's. The two were not run in turns.

The first searches after the loads, at 3,000 a second beside 4,000 writes, had 43 / 345 ms on the trial and 74 / 321 on 0.3.0.
**Servers are slow just after a restart.** The new cluster was green about a minute after its restart, and got 3,000 searches and 5,000 writes a second half a minute later. For 13 s, p99 was 0.6 to 1.2 s, 704 searches were refused, and writes took up to 13.5 s. 0.3.0 was not restarted.

## Where the time goes

The limit for a search is about 15 ms, or five round trips of 3 ms. The typical search now takes 2.8 times that at its router, and 2.1 times with no writes.
The parts are in ms, as means over the routers' windows of 10 s and the three turns, so their slowest 1% is lower than the clients'.

| Searches/s; writes | Build | Search | All | Ticks | Travel | Before a cover | Waiting for edits | Queue and cores | Searching | Fetching and the rest |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 4,000; none | New | Typical | 31 | 7 | 11 | 5 | 0 | 2 | 1 | 5 |
| | | Slowest 1% | 67 | 11 | 22 | 14 | 0 | 5 | 1 | 13 |
| 4,000; bulks of 222 | 0.3.0 | Typical | 93 | 9 | 16 | 20 | **29** | 10 | 1 | 8 |
| | | Slowest 1% | 295 | 10 | 26 | **149** | **78** | 18 | 1 | 13 |
| | New | Typical | 42 | 7 | **14** | 7 | 1 | 6 | 1 | 6 |
| | | Slowest 1% | 104 | 11 | **28** | **35** | 2 | 13 | 1 | 14 |
| 4,000; bulks of 56 | 0.3.0 | Typical | 148 | 14 | 19 | 38 | **45** | 16 | 1 | 13 |
| | | Slowest 1% | 421 | 18 | 30 | **248** | **74** | 24 | 2 | 25 |
| | New | Typical | 53 | 10 | **17** | 8 | 1 | 7 | 1 | 10 |
| | | Slowest 1% | 174 | 18 | **51** | **63** | 3 | 11 | 1 | 27 |
| 8,000; bulks of 222 | 0.3.0 | Typical | 196 | 10 | 19 | 54 | 41 | **57** | 2 | 14 |
| | | Slowest 1% | 630 | 13 | 19 | **419** | 59 | 101 | 2 | 18 |
| | New | Typical | 63 | 8 | **17** | 9 | 1 | **16** | 2 | 10 |
| | | Slowest 1% | 193 | 11 | 30 | **60** | 5 | **65** | 2 | 20 |

| Searches/s; writes | Build | Computing, sending, disk, stolen, idle | How full: the median machine, the 90th, the fullest |
|---|---|---|---|
| 4,000; none | New | 13, 13, 0, 7, 67% | 29, 53, 71% |
| 4,000; bulks of 222 | 0.3.0 | 35, 25, 1, 6, 32% | 65, 81, 93% |
| | New | 32, 21, 1, 6, 39% | 58, 73, 90% |
| 4,000; bulks of 56 | 0.3.0 | 41, 29, 1, 7, 23% | 75, 88, 94% |
| | New | 35, 22, 1, 6, 36% | 61, 75, 90% |
| 8,000; bulks of 222 | 0.3.0 | 47, 26, 1, 7, 20% | 80, 92, 96% |
| | New | 42, 21, 1, 6, 31% | 67, 81, 93% |

**Why the last were last.** At 4,000 a second on the new build, no server was last in over 17% of the slowest searches. Of the five that were last most often in each turn with bulks of 222, nine of the fifteen had 12 to 42% of their CPU stolen. The other six had neither much stolen nor slower cores, and we did not find their cause.

### A write's CPU

The limit is about 1 ms, which is what a listing costs in a bulk load. These are ms for one write, from what each kind of thread gained over the step with no writes, at 4,000 searches a second.

| | 0.3.0, bulks of 222 | New | 0.3.0, bulks of 56 | New |
|---|--:|--:|--:|--:|
| Outside the process: tunnels and the kernel | 1.27 | 0.76 | 1.64 | 0.84 |
| The store | 1.12 | 0.89 | 1.48 | 0.91 |
| The network | 0.50 | 0.49 | 0.59 | 0.51 |
| The indexer | 0.42 | 0.46 | 0.49 | 0.45 |
| Word counts and their analysis | 0.40 | 0.37 | 0.45 | 0.40 |
| Dearer searches | 0.37 | 0.26 | 0.43 | 0.34 |
| Replication's loop | 0.24 | 0.27 | 0.31 | 0.31 |
| Folds, which come in lumps | 0.21 | 0.12 | 0.23 | 0.21 |
| Reads | 0.12 | 0.05 | 0.25 | 0.14 |
| The rest: compactions, the collector, compilers | 0.30 | 0.34 | 0.39 | 0.30 |
| **All** | **4.95** | **4.01** | **6.26** | **4.41** |

About half of the gain is outside the process, where [fewer packets](steady-write-messages.md) would show. On a network without tunnels the gain would be smaller, and so would the cost.
In a profile of one server's Java threads, no method of the write path had more than zstd's compression, at 4.2%. RocksDB's writes had 2.6%, and syncs 1.5%.

## A paused and a killed server

Three `verify` clients ran beside 4,000 searches and 6,670 writes a second, for two minutes, on the new build. One server was paused for 10 s. Another was killed 25 s later, and started again after 10 s.
**All three records closed, and every promise held**, in 5,723 writes and 13,630 searches. `bench` had no search refused, wrong, stale or partial.

| | The worst second's p99 | `bench`'s slowest write | Green again |
|---|--:|--:|---|
| The pause | 520 ms | 2.9 s | Within 5 s of its end |
| The kill and the return | 442 ms | 1.7 s | About 60 s after the kill, as the load ended |

Over the whole step, p50 was 58 ms and p99 272. `verify`'s slowest write took 3.4 s, outside both faults.

## What stands in the way

Searches now wait about 1 ms for edits. With no writes at all, the typical search is still at twice the limit.

| In the way | The measurement | What could be done |
|---|---|---|
| Travel and ticks | Half of the typical search: 21 ms of 42, and 18 with no writes | Fewer hops between routers. At this size [asking every server](forty-eight-machines-hedged.md) was no better in its one trial. |
| The time before a cover | 35 ms of the slowest 1%, and 60 at 8,000 a second, while 31 to 39% of the cores were idle | Rest a server for as long as it is stolen from, and not frame by frame. |
| Queues at 8,000 a second | 65 ms of the slowest 1%. Search threads were in line for a core for as long as they were on one. | More than two cores a server, or cheaper writes |
| A router that is stolen from | One took a step's p99 to 1 s. Nothing covers for the router that a client chose. | Routers on dedicated machines |
| A bulk waits for the slowest of its groups | With no waits for searches, the trial's typical bulk still took 375 ms, where a part's acknowledgement took 57. The 85 slowest writes that routers logged in the turns took a mean of 833 ms: 347 behind earlier writes, 68 in earlier attempts and 417 in the last. All 37 slow commits waited for an index. | Find what holds a write behind earlier ones, which we did not trace. [The beat](steady-write-messages.md) adds up to 200 ms, and was not switched off here. |
| A write's CPU is spread thinly | 4.0 ms, four times the limit, with no part over 0.9 | [What is left](steady-write-cost.md#what-stands-in-the-way) needs other formats or messages. |
