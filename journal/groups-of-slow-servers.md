# Groups of slow servers, and what a cover costs

**Problem.** [On 48 machines](forty-eight-machines-hedged.md), slow frames waited 30 to 97 ms in some server's queue while most servers had time. We suspected covers that a relay sends to a server whose queue it cannot see.

**The answer: that is not the cause.** Those queues are mostly an owner's own frames. It stayed at work because one of its twelve groups had no other member with time, and an owner is relieved of all its shares or none.
Large servers' covers were also priced at over twice their cost. Near the peak, the changes took 11 to 72% off p99 in four seeds. **It gains nothing at the rates that hold 100 ms**, where the tail is ticks, hops and stalls.

## Method

Figures are p50 / p99 in ms, from [the scale simulator](../docs/scale-simulator.md), with a second or two to settle and steps of 4 to 6 s. A fifth of a p99 is noise. Servers have six cores, a search costs 170 µs, and there are no writes.
To run sooner, each search stood for four: it cost four times as much, and `Stride.LARGE_FRAME` was a quarter. Rates below are those that it stands for. `--traced` has since been [fitted again](how-many-machines.md#the-fit-to-48-machines).

```sh
bin/scale-sim --traced --servers 144 --per-machine 1 --cores 6 --routers 17 --router-cores 8 --listings 100 \
  --cost SEARCH=680 --cost HTTP_SEARCH=800 --cost FRAME=900 --cost SLOW_MACHINE_TIMES=2.5 --cost SPEED_SPREAD_PERCENT=26 \
  --cost SPELL_GAP=12000000 --cost COVER_PERCENT=17 --cost COVERED_SHARE_PERCENT=4 --searches 4000,4900 --seconds 1,5 --seed 3
```

## How we knew

On 72 servers at 20,000 a second, we listed each request that a server held for over 80 ms, and each relief that failed.

- Of 490 such requests, 333 were the owner's own, 91 were covers by the forecast, and 66 were hedges. Of the 362 whose answers counted, 281 were the owner's own.
- Owners with over 70 ms of queue were kept at work in nearly half of their frames, while their range's median was under half of that. In each case that we read, both other members of one group had queues too.
- Covers are what holds the tail down. With no hedges and no forecast, 47 / 81 at 14,000 a second became 71 / 178, and 97 / 268 at 20,000 became 350 / 518.

If one machine in ten is short of time, about one of 1,152 groups has three such members. So a large cluster's queues begin at the speed of its slowest tenth.

## What a cover costs

CPU µs a search in the kernel, by `IndexBenchmark` with one standby shelf, on busy cores, once each:

| The shelf | All of it | One share of 116,000 listings |
|---|--:|--:|
| 232,000 listings | 35 | 25 |
| 812,000 | 115 | 37 |

A server of 1.39M listings has shelves of about the second size, and its own search would take about 190 µs. So a cover costs it 20%, where [one of 200,000 pays 45%](several-bases.md#covers-stay-dear).
With the wrong figure, servers that covered stated too high a capacity, and relays took them to be busier than they were. `CoverCost` now derives it from the server's listings, by a curve through those two points, and each reply states it.
Measuring it from the frames' CPU time would follow the mix too. But covers are rare and come when machines are in trouble, so they would be a poor sample.

## Each option

144 servers at 19,600 a second, which is about their peak:

| | Seed 3 | Answered | Seed 4 | Answered |
|---|---|--:|---|--:|
| Before | 199 / 549 | 96% | 283 / 1,483 | 80% |
| **A member with a queue may cover, covers at their cost, and a lost hedge is cancelled at once** | **102 / 365** | **100%** | **129 / 418** | **94%** |
| The same, and a busy server declines a cover, which it is then sent again | 105 / 270 | 99% | 126 / 373 | 96% |
| The same, but a declined cover goes to the third member | 194 / 680 | 94% | | |

| Alone, or with other settings | Before | After |
|---|---|---|
| Covers at their cost: at 20,800 a second | 397 / 881 | 164 / 383 |
| The same at 12,800, two seeds | 65 / 133; 69 / 147 | 65 / 134; 70 / 148 |
| The rest of what was kept, on 72 servers whose covers cost 45%, at 19,600, seeds 1001 and 1002 | 141 / 444; 136 / 281 | 83 / 259; 112 / 249 |
| On 288 servers with 32 routers, at 12,000 and 45%: declining | 72 / 122 | 70 / 120 |
| There, no hedges from slack | 72 / 122 | 73 / 136 |
| There, covers at 20% | 72 / 122 | 63 / 106 |
| There, [trios](trios.md) | 72 / 122 | 60 / 97 |

**Declining was built and removed.** Near the peak every server has a backlog, so covers were passed from one to the next, and relays then took so many neighbours to be busy that they relieved fewer owners.
Serving own frames before covers was not built: most slow requests were own frames already, and a search waits for its covers just the same.

Sixteen standby shelves would take a large server's cover from 20% to about 14%. They were not built, since their deltas would share a heap that is sized for five.

## Routers for 288 servers

At 8,000 a second, with covers at 45%:

| Routers x cores | Ranges | Roots | p50 / p99 | At 12,800 |
|---|--:|---|---|---|
| 50 x 4, with each search standing for itself | 24 | Yes | 69 / 134 | 135 / 375 at 14,000 |
| **32 x 8** | 24 | Yes | 61 / 93 | |
| 32 x 8 | 12 | Yes | 61 / 97 | 75 / 143 |
| 32 x 8 | 24 | No | 59 / 99 | |
| 24 x 8 | 12 | No | 56 / 94 | |
| 16 x 8 | 8 | No | 60 / 100 | 109 / 565 |

So a relay needs cores to spare for its slow spells, and the layout hardly matters. With 32 routers, the slowest frames spend 21 ms on ticks, 30 on hops, 11 before a hedge or a spare, and 22 on a server.
Beside heavy writes, [real machines did far worse](four-hundred-million.md). **Even without writes, this stands in the way:** among 320 machines some are always stalled, and no setting that we tried moved p99 by more than its noise.

## Two tests near their limits

Neither varies from run to run. `StutteringTest` gave 155 covers of its 200 in four JVMs, and 85 to 139 with seven other seeds.
`MoreWaitingTest` repeats exactly with the same JVM options. But the simulator charges for each instruction, so any change of code, or turning assertions on, makes another run: one build gave 172 and 183 open searches.
Its ratio was 1.39 of the 1.5 that it allows, and 0.92 to 1.22 with four other seeds. Its own seed draws the quickest machines, so its lighter load is only 1.3 times their peak, and probably does not keep the routers' limits full.
