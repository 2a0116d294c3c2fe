# 288 servers, a third time

**The questions, written before the run.** [The last run](two-hundred-and-eighty-eight-servers-again.md) crawled in its first load, shed searches on half-idle machines, and lost routers to memory. Each has a fix that works in the simulator,
which was wrong by a factor of three last time. Before the long run for rate:

1. Does a first load with 600 bulks in flight now go at nearly hashing's 49,000 a second?
2. On uneven machines, where does a search's time go, and what limits the rate: servers, relays, roots or the fetching of hits?

One machine has neither the width nor the unevenness. This run has the same 288 servers of one core, only 30,000 listings each, and clients on machines of their own.
Beforehand, 12 servers and 6 routers on a crowded machine loaded 120,000 listings with 48 bulks in flight, and answered 2,000 searches a second with none wrong.

**The answers.** No: the load still falls into a collapse. Searches reach four times the last run's rate, but any stall of the routers sets off a storm that feeds itself.

## Method

Commit `90842fe8`, `bin/scale` with `per_machine=4 listings=30000 words=400 flat=0 brief=0 seed=4201`, and TLS. There were 72 virtual machines of 4 cores for the servers, 50 of 3 for the routers, nine clients and three coordinators, for 13 minutes.
A mistake in `bin/scale` ended the load at 1.56M listings. We started it again from the beginning, and stopped it for good at about 2.2M. So **the searches met only about 7,500 listings a server.** `verify` did not run.

## Loading

| Stage | Listings a second | The root's log |
|---|--:|---|
| The first 70 s, to 400,000 | 5,700 | New caps took 1.4 to 4.2 s to be acknowledged |
| The next 25 s | About 5,000 | Up to 68 servers were late, 2,309 words were taken for stuck, and 70,000 listings moved. A word was at 1.313x, on yellow. |
| The next 40 s, to 1.56M | About 25,000 | |
| After the second start | 13,000 | 102 to 153 servers were late, and 5,700 words were stuck, though the worst was at 1.24x |

A server's threads waited three to six times as long as they ran. Late servers held the caps back, words at their caps were taken for stuck, and planning moves for them made more servers late.

## Searches

| Searches; writes a second | Answered a second | p99 ms | Write p99 ms | Cores of a router | Of a server, on one machine |
|---|--:|--:|--:|--:|--:|
| 4,000; 300, the first 23 s ever | About 1,100 | 10,002 | 7,074 | | |
| 4,000; 300, twice | All | 254, 113 | 101, 112 | 0.47 | 0.27 |
| 8,000; 300 | All | 142 | 142 | 0.58 | 0.36 |
| 12,000; 300 | All | 214 | 192 | 0.66 | 0.45 |
| 16,000; 300, while we attached a profiler to every router | 7,564 | 6,722 | 3,267 | 1.01 | 0.58 |
| 24,000; 300 | 20,848 | 1,030 | 349 | 0.89 | 0.65 |
| 30,000; 300 | 15,224 | 1,608 | 485 | 0.76 | 0.59 |
| 8,000; 5,760, twice | 3,751, 1,820 | 6,111, 10,002 | 11,018, 11,452 | 0.85 | 0.59 |
| 16,000; 5,760 | 5,866 | 751 | 4,172 | 0.61 | |

Of 2.2M searches none was wrong, stale or partial. The rest got 429s, and about 2,600 timed out. No router died.

| Finding | Evidence |
|---|---|
| Asking spares feeds itself | In the bad steps all 50 routers acted as root and relay. A server logged up to 500 slow frames a second, each with under 1 ms of searching and 1 to 2 s in the queue. |
| The slowest relay sets the median | At 8,000 a root's median relay answered in 20 ms and its last in 42. One router was last half of the time. |
| Messages and wake-ups are the cost | With writes, the kernel was 3.5% of a server's CPU, and its network thread 29%. Tunnels took another 0.7 of each machine's 4 cores. |
