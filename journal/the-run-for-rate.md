# The run for rate

**The questions, written before the run.** On 288 servers of two cores and 200,000 listings, with 50 routers:

1. Does the load go through, now that the causes of [the last collapse](two-hundred-and-eighty-eight-servers-a-third-time.md) are fixed?
2. What rate holds with p99 under 100 ms beside 5,760 writes a second? The target is 30,000.
3. Do herding at 40,000 writes a second, drift, and the loss of 20 servers keep the promises, and what do they cost searches?

One machine holds twelve such servers. The simulator can only guess what a search costs on these machines, and has no compiler, disk or collector.

| The simulator's forecast, with uneven machines, 36 µs a search and no writes | p50 / p99 ms |
|---|---|
| 2,000 a second | 35 / 70 |
| 10,000 | 56 / 113 |
| 16,000 | 63 / 103 |
| 30,000 | About 25,000 are answered, at a p50 of 450 |

So the simulator shows no collapse, but **does not pass the target**, and we expect to miss it. We run for the size of the gap, and for the three failures.
Beforehand, nine servers and five routers on a crowded machine went through the load, 8,000 searches a second, herding and drift, with no wrong answer.
