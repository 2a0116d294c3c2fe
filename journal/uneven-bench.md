# Repeats, slow machines and events in `bench`

Three things that decide the main figure could not be seen on one machine.

| Missing | How we knew | Now |
|---|---|---|
| Repeated searches | 4.5% of the full mix repeats. Published query logs have about a third. | `--workload repeated` |
| Uneven machines | One machine held 18,000 searches a second, and 48 held 4,000 | `--stalls`, `--slow` |
| Restarts and failures near the peak | They had been measured at 60 searches a second | `--event`, `--workload busy-id` |

Steps of 15 s and 30 s had also hidden a stall that came every 25 to 30 s, so the default is 60 s.

## The popular searches

| Option | Why not |
|---|---|
| Repeat any search of the mix | Half of its radii are the seeker's own, and nobody repeats those. Plain searches match more, and cost 1.8 times as much. |
| A few thousand searches | They fit any cache, so they would flatter one. |
| **20,000 first pages with nothing of the seeker's own, with exponent 0.8** | Chosen. The commonest is 1% of all searches. We have no job board's log, so both numbers are a judgement. |

## The stalls

Forty-eight virtual machines each answered a frame every 5 ms, for 30 s. For each reply we took its lateness against that frame's median, and counted the jumps from one frame to the next.

| Jumps a second, for the median machine | Over 5 ms | Over 10 ms | Over 20 ms |
|---|--:|--:|--:|
| Idle | 2.2 | 0.47 | 0.07 |
| 30% busy | 9.7 | 2.0 | 0.17 |
| `--stalls`: Pareto from 5 ms, exponent 2.5 | 9.2 | 1.6 | 0.29 |

So a node stands still for 8% of the time.

| Way to slow a node | For and against |
|---|---|
| A sleep inside the product | It would miss the network threads and the collector, and put test code on the main path. |
| Control groups | They need root, and throttle in periods of 100 ms by default. |
| **SIGSTOP and SIGCONT** | Chosen: any user can. Each signal wakes every thread of the node, so a slowed node also wastes some CPU. |
