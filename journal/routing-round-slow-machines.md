# Routing round slow machines

## The problem

On 48 machines of 2 cores the tail set the peak at 6,000 searches a second, with the machines half idle. We traced every frame, request and read,
and switched rules every 6 s inside one run, because the machines' speeds drift too much to compare runs. Each figure below is the median second's p99 of 20 to 25 seconds,
so differences under 10% are noise.

- **The same search cost 25 µs on three machines, 60 to 80 on most, and 100 to 115 on the worst**, which with stolen time took 250. All had one model of processor. The kernel waits for
  memory, which it shares with the host's other guests. One machine was last in a third of the frames.
- **Covers cascade.** A late server's twelve shares went to arbitrary neighbours, each of which then paid 25 to 45% more for every search. With the budget for asking twice raised to 20%, half of
  all requests carried covers, and p99 went from 96 ms to 620 for seconds.
- **A third of all frames were scraps** of one to six searches. We blamed the map's ten versions a second, which did cut frames, and fixed that first. Frames stayed at 80 a second. The larger cause was
  the sending loop, which also sent whatever had arrived while it ran. With both fixed there were 49.
- The budget was always spent on chronic stragglers, so a real failure had to wait for it.
- Pauses for garbage were 3 to 7 ms on servers and 5 to 11 on routers, and a read's p99 was about 20 ms. Neither set the peak.

## What was tried

All on 45 to 48 servers. Each row compares rules within one run.

| Searches/s | Change | p99, ms | Kept |
|---|---|---|---|
| 10,000 | Covers go to the quickest neighbours, for at most 2 or 5 slow servers at once | 190 to 131 or 130 | Yes: one in twelve |
| 10,000 | A budget of 2%, not 5% | 121 to 129; in another run 137 to 126 | Yes: half the second requests |
| 10,000 | Overdue at 1.3 times the median plus 8 ms, and one in eight covered | 137 to 153 | No |
| 9,500 | Overdue at twice the median plus 20 ms, not 10 | 91 to 104 | No |
| 10,000 | Frames 30, 20 and 13 ms apart, the last with the next row's rule | 143, 129, 111 | 15 ms |
| 10,000 | Late at 0.6 of the allowance, before it is hedged | 129 to 125 | No |
| 10,000 | Frames 8 ms apart, not 13 | 133 to 129 | No |
| 10,000 | A server that is often overdue sits out a part of all frames | 133 to 115, with one machine at half speed | Only as in the next row |
| 9,500 | No such rest; rest for any; rest only for those usually slower than the median | 99, 104, 91. On 12 even machines 97, 99, 102. | The last |
| 4,500, on 12 | Costly searches' threads under `SCHED_IDLE`, not nice 10 | Beside wildcards 110 to 80; alone 48 | No: they would starve beside any other busy process |

Resting is the lasting answer to a slow machine. [Moving its listings away](shedding-listings.md) is cheaper once done, but the moves wrecked the tail, and speeds here change by the minute.
Resting reacts in a quarter of a second, and ends within one. Its price is the cover's: a slow machine's work costs about five times as much elsewhere. So it can carry a few slow machines and not a third of them.

The kept rule counts how often a server is behind the median, not its mean time. With the mean, one long stall marked a server as slow, and `StutteringTest` made half as many covers again.

The budget may now be overdrawn in step with how late a request is, so it goes to the latest. A slow server is avoided or hedged in 100 searches of 100 in `FanOutTest`, where it was 20 to 25.

## Mistakes

- Our first meter of threads started 300 processes on each machine at once, and so caused the very collapses that we then saw at its start and end.
- Every start of `bench` had stalled for 3 to 5 s. Handshakes delayed searches, and each delayed search opened another connection. It now connects first.
