# Uneven machines

**Problem.** [On 288 servers](two-hundred-and-eighty-eight-servers-again.md), half of the searches were refused while the mean machine was half idle. One machine answered last in half of the slow searches.

Unless it says otherwise, each figure is one run of [the scale simulator](../docs/scale-simulator.md) with `--uneven` and seed 1, in steps of 1 to 5 s. So 20 ms of a p99 is noise.
One machine in 31 is half as quick, and stalls ten times as often. That is a guess, and so are the dearer wake-ups and packets.
The simulator shows the run's failures, but is not fitted to its table: on machines, searches take 15 to 30 ms longer at the median, and more in the tail.

## Slow servers

There are 144 servers of two cores and 24 routers. A search takes 320 µs, which keeps the runs short. With no overhead, the mean machine could answer about 5,200 a second.

| Rule | Answered of 8,000 a second | p50 / p99 ms at 2,900 to 3,000 |
|---|---|---|
| Before: no relief past 70% of the credit | 1,733 | 391 / 840, and nearly half refused |
| The slowest eighth sit out what they have no time for, and credit goes by the next server | 2,581 to 2,811 | 164 / 274 |
| Covers count as work done, and so lower no capacity | 3,116 | 88 / 205 |
| The same for the slowest third | 3,000, at a p99 of 1.5 s | 532 / 1,028 |
| **An eighth, by the rota** | 3,301 | 72 / 119 |

So the rate does not follow the mean machine, and cannot. A share costs its neighbour a third to a half of a whole search, so a server's work costs four to six times as much elsewhere.

While covers lowered their server's capacity, a few neighbours made each other slow and kept covering each other.

| Who asks for a lasting cover | Verdict |
|---|---|
| The owner's relay | Twelve more requests for each frame, which doubles that relay's work. Kept only for the first moments of a stall. |
| An idle router, for that relay | Not built. It adds a hop, and saves the servers nothing. |
| A plan in the routers' roster | Not built. It would take seconds to change. |
| **The neighbour's relay, by a rota** | Chosen. On 288 servers at 20,000 a second, the busiest router's traffic fell from 169 MB/s to 105. |

The rota's price is that a frame which is a tick late cannot be joined to the next. Servers get 10 to 60% more frames than ticks.
At first relief also [began later](bugs/slow-server-is-relieved-late.md). And a slow server now sits out however busy the others are, which an earlier test forbade.

## Slow routers

With facets, merging could fill a relay's thread. Decoding buckets without branches took `MergeBenchmark` from 38 µs to 22 for 45 answers, in one pair of runs on a busy machine.
Ranges went from 16 servers to 12, and roots from one router in 16 to one in 8. Rendezvous hashing had given one root several times as many routers as another, so they are now dealt evenly.
Offered 30,000 a second on 288 servers, the busiest relay thread takes 0.74 of a core.

A router that adds much more to a frame than the median one gives up its duties. The first version let only a quarter do so, first come, first served. On machines a cold start used up all twelve places,
and the one slow relay then kept its duty. So the slowest now displace the others, and none is judged in a general slowdown.

## Storms of spares

On machines, a general slowdown of some seconds had all 50 routers acting as roots and as relays, and that kept the cluster slow. A router turned to itself as soon as a relay and both its spares were merely late.

| Case | Before | After |
|---|---|---|
| `LoadTest`, with messages that take up to 120 ms: a server's frames a second | 1,700 to 2,000 | 104 to 178 |
| All machines six times as slow for 4 s: time to recover | Over 4 s | Under 2 s |
| Answered meanwhile, of 2,500 a second | 27 to 83 | 60 to 82 |

The last row took [a longer tick](a-longer-tick.md). Credit takes seconds to follow the servers down, so a second's searches are admitted and then take several.

## Faults

At 2,300 a second, which is 70% of the peak, no search through a live router failed. The worst second's p99 was 122 ms when a root was cut off, 134 for a relay, and 181 for a machine of four servers.

On 48 even servers, 50 routers answer 9,063 a second in an overload, and three answer 11,065. That is 82%, and misses the aim of 90%. A server gets 694 reads a second from the fifty, and 81 from the three.

On 12 real servers and three routers that shared four cores, we stopped one server for 80 ms of every 90. It sat out 76 of 85 frames a second, and the 797 answers that were checked exactly were right.
The machine was too busy to compare latencies.

## What failed, or gained nothing

- **Hedging sooner,** by each server's own usual time. It took 10 ms off p99 at half load, and added more than that at the median near the peak.
- **Earning more budget from spare time.** A rise in load spent the savings at once. Spare time now makes a hedge cheaper instead.
- **Never giving a share back to its relieved owner.** After all servers had paused, each covered the others.
- **Having all slow servers sit out the same ticks.** No change.
- **Asking a spare for what a router left out as its own relay** at first [lost those shares' names](bugs/own-relay-left-shares-unnamed.md).
