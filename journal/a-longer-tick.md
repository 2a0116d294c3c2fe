# A longer tick for starved machines

**Problem.** In [the run for rate](the-run-for-rate.md), relays sent 200 frames a second, and an overload lowered the rate of answers. In the scale simulator, machines that turned six times as slow answered almost nothing.

**Choice.** Routers send on every second or fourth tick while the servers are slow, and then ask twice only for peers that are gone.

Unless it says otherwise, each figure is one run of [the scale simulator](../docs/scale-simulator.md) with seed 1, in steps of 1 to 4 s, and "before" is `c99c824b`. A starved run is chaotic, so a third of its rate is noise.

## What the run's logs showed

| Finding | Cause | Now |
|---|---|---|
| 200 frames a second | A root that sent two frames on one tick gave the second the next tick's number. From then on each of its numbers was one too high, so it chose other covers than the other roots. The logs have no tick numbers, but the rate doubled just where roots stopped skipping ticks, which reset the error. | The timer carries its tick. `TickTest` had 154 frames a second, and has under 110. |
| Frames wait 42 to 66 ms for edits | That matches a cover of a stalled owner with an edit under way: a pause of 10 ms, a round trip, and 50 ms for the silent member. | The pause is gone. [The order of edits](covers-and-versions.md) needs the 50 ms. |
| The last relay takes 60 ms, and the median one 25 | A search waits for the worst of 24 ranges, which is each one's 97th percentile. At 6,000 a second a range's p99 was 61 ms, and a request's travel alone had a p99 of 22. | **Not removed.** Fewer frames should shorten it, but only machines can tell. |
| Some frames are slow for no known reason | One cause, found in `RotaTest`: a spare's drill could reach a server first, and the real request then queued twice. Drills also made 9 to 16 frames a second, not 3, and hedged. | A drill follows the answer, waits for the tick, and hedges only when stuck. |
| The ceiling came at 60% of the CPU | Servers' capacities ran from 8,000 to 70,000 a second. The median request took 19 ms, a range's last 82 and the cluster's last 400, so the slowest set the rate. | **Not removed.** A cover costs [four to six times](uneven-machines.md#slow-servers) its owner's work. |
| 13,800 of 30,000 were answered | Routers had 100 ms of a capacity of 25,000 in hand, and a search took 180 ms. By Little's law that is 13,900 a second. | The limit grows until the slower servers are 95% busy. |

## Starved machines

All machines turn six times as slow under 2,500 searches a second. By their costs, the slower servers could then answer about 1,900. These are answers a second on 96 servers and 24 routers. Each row adds to those above it.

| Change | First 2 s | Next 2 s | Next 2 s | Then p99 ms |
|---|--:|--:|--:|--:|
| Before | 329 | 996 | 428 | 4,620 |
| A stride of up to 8, announced with the rota | 521 | 769 | 667 | 3,998 |
| No spares or free hedges for mere lateness under strain, and admitting until servers are 85% busy | 477 | 1,092 | 1,211 | 668 |
| The stride travels in every reply, and follows the oldest frame too. Servers rest by their queues. | 903 | 1,122 | 918 | 578 |
| Admitting until they are 95% busy | 1,067 | 1,240 | 1,148 | 688 |
| **A stride of 4 at most, and 32 searches in hand at least** | 1,082 | 1,249 | 1,446 | 836 |

| With all changes | Before | After |
|---|---|---|
| 288 servers, six times as slow: answers a second in two steps of 2 s | 208, 137 | 921, 1,316 |
| 192 servers, over 8 s of that: answers a second; a range's frames a second | 429; 78 | 1,186; 43 |
| 96 uneven servers of two cores, 160 µs a search and 1,900 writes a second: p99 ms at 1,500 and 4,000 | 77, 174 | 89, 97 |
| The same, offered 6,000: answers; p99 ms | 4,567; 774 | 5,698; 416 |
| The same, offered 12,000 | 4,596; 264 | 4,996; **799** |
| 96 servers at 7,000: p99 ms when a root, a relay and a machine are cut off | 104, 136, 142 | 102, 141, 102 |
| 48 even servers, offered 45,000: answers through 50 routers, and through three | 10,431; 13,689 | 11,130; 13,798 |

So on uneven machines an overload now gets more answers and a longer tail. Fifty routers hold 81% of what three do, which still misses 90%.
Their servers get 50 frames a second, but three times the messages, since [reads of hits](uneven-machines.md#faults) are not joined across routers.

## What failed, or gained nothing

- **A stride of 8.** In an overload all the searches in hand gathered in one frame, and the servers idled between frames. `LoadTest` fell to 72% of the peak.
- **A cap on the stride by the rate of searches.** Each root applied it to its own estimate. Relays now count a large frame's time for less.
- **Holding a stride for 200 ms.** It changed too often: 1,669 answers a second against 2,808 with 1 s, on 192 uneven, starved servers. A whole second slowed the recovery in `LoadTest`, so it is 15 frames.
- **Partial rests under strain.** Roots hear a starved relay at different times, and then disagree. A range got 98 frames a second from five roots that sent 29 each. With the rota standing still it gets 51.

## Evicted servers

A server that was evicted but answered pings was covered by its own relay, and not by the rota. It was never asked, so it was never found late. Now a relay announces a full rest for an owner that serves none of its shares.
In `RotaTest`, a second's frames had 1,048 requests for covers alone, and have none.

## Left

- Under strain a range gets 30 to 60 frames a second, not 25.
