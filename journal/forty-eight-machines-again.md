# Forty-eight machines again

These runs, [summed up at the end](#summary), came after [the work on slow machines](routing-round-slow-machines.md). [The first runs](forty-eight-machines.md) held 9,000 searches a second on 12 servers and 6,000 on 48.

Build A is the code of `46bd99a`, B that of `ea7af589`, and C is `78ecbd66`. The clusters shared hosts with each other and with other guests, and the same step's p99 varied by half from one quarter of an hour to the next.

## Every ladder

Each cell is the offered searches a second, then p99 in ms. A star marks 429s.

| Servers | Fan-out | Build and state | Steps |
|---|---|---|---|
| 48 | Direct | A, 100 s after the load, beside the other cluster | 8,000: 116; 10,000: 152; 12,000: 297\*; 16,000: 472\* |
| 12 | Direct | The same | 8,000: 120; 10,000: 165; 12,000: 156\*; 14,000: 275\* |
| 48; 12 | Relays | The same | 6,000: 127; 128. 8,000: 1,036\*; 445\* |
| 48 | Direct | A, warm, beside the other | 6,000: 86; 8,000: 100 and 87; 9,500 for 150 s: 116 |
| 12 | Direct | The same | 6,000: 76; 8,000: 105 and 89; 9,500 for 150 s: 118 |
| 12 | Direct | B, two minutes after a restart, while the other drained | 7,000: 121; 8,000: 124; 9,000: 147; 11,000: 204 |
| 12 | Relays | The same | 5,000: 150; 6,000: 129; 7,000: 138 |
| 48 | Direct | C, as the drain ended | 6,000: 155\*; 7,000: 124; 8,000: 157; 9,000: 131; 10,000: 283 |
| 48 | Relays | C, next | 4,000: 101; 5,000: 98; 6,000: 179 |
| 12 | Direct | C, alone | 7,000: 109; 8,000: 176; 9,000: 210; 10,000: 178 |
| 12 | Relays | C, alone | 5,000: 111; 6,000: 128; 7,000: 219 |
| 48 | Direct | C, alone but for the other's routers restarting. One router machine lost a core to other guests. | 7,000: 105; 8,000: 123; 9,000: 171; 10,000: 173 |

Build C was slower than A in every pairing. They ran an hour apart, and by then the indexes had taken writes, moves and faults. We did not separate those causes from the build.

In the first 30 s of searches after the load, at 4,000 a second, all were answered. The first seconds' p99 on 48 servers was 520, 463, 184, 141 and 83 ms, and on 12 it was 260 and then under 110 in all but two.
After a restart of everything, 6,000 a second at once on 12 servers had p99 of 1.8 s for two seconds, and 429s.

## The profile and the roofline

Cores of a server's two, at 8,000 a second on 48 servers (A):

| Searches, with covers | Tunnel | Network thread | Reading hits | Writes | Stolen | The system and the rest | Idle |
|---|---|---|---|---|---|---|---|
| 0.62 | 0.11 | 0.10 | 0.07 | 0.07 | 0.04 | 0.20 | 0.79 |

Of a server's samples, the kernel was 65%: matching 16, facets 15, ranking 15 and compiling 10. Its hottest lines are first touches of memory.

**30,000 a second.** With 0.4 cores of fixed costs and 86 µs a search, reads included, the mean machine is full at 18,000, and the slowest tenth at about 11,000, which is what the cluster answers flat out.
The target needs under 40 µs on the slowest machine, so about 27 on the mean. Three machines with a quiet host did 25 with the same code.

**The tail.** A median search of 50 ms is 7 waiting for its frame, 12 for the median server, 13 more for the last, 10 for the slowest of its reads, and the rest in HTTP and `bench`.
The tunnels' round trip is 3 ms and there are two. So p99 is near 85 ms at any rate from 6,000, and little is left for a fault. For the same reason `timeout=50ms` cannot be met near the peak.

**A router** took 1.0 cores for 2,670 a second with 48 servers, or 390 µs each: the network thread 120, HTTP 105, the fan-out 80, reads 45 and rendering 40. It sends and receives
about 10,000 messages a second whatever the rate, so the cost for each search falls as the rate rises. It was 250 µs with 12 servers.

**A relay**'s own thread took 0.03 to 0.05 cores for one router's 1,670 a second over 8 servers: 18 to 30 µs, and as much again on the network thread. The 15 µs are met only by the merge alone.

## Faults

| Servers, build, searches/s | Event | Slowest search at the fault, and at the return, ms | 429s | Slowest write, s |
|---|---|---|---|---|
| 12, A, 6,300 | Cut off; frozen; killed | Under 250, 582; under 250, under 250; 313, 635 | 0 | 2.6 |
| 12, C, 6,000, while the other drained | The same | Under 250, 901; 1,008, 287; 506, 1,638 | 29,704 | 5.1 |
| 12, B, 4,200, likewise | The same, of relays | 963, 709; 336, under 250; 541, 3,277 | 22,390 | 3.7 |
| 12, C, 4,500, likewise | A zone cut off | 545, 1,589 | 3,273 | 2.7 |

Two busy loops on one of 12 machines left each second's p99 at 56 to 92 ms (A).

A return costs more than a failure. In two of the four restarts on 12 servers under load, writes waited 3 s or more as the server came back in sync, because its peers held them to the promise of balance before it had counted its words. Searches stalled at the same time.
Its pauses for garbage were under 75 ms, and in a traced run no lease lapsed. We suspect its cold code on two busy cores, but did not prove it.

Beside four highlighted pages of 5,000 or 300 clients' wildcards, a second's p99 on 12 servers went from about 50 ms to 110 and 140 (A). The costly threads have a low priority, but share the caches and the collector.
One everyday search in 200,000 was itself judged costly, and timed out behind the wildcards. `f576619e` mended that.

## Overload

On 12 servers (C), 18,000 and 45,000 a second for 10 s were answered at 9,500 and 8,700, beside another cluster's drain. With build A they were 12,000 and 12,000.

With `timeout=50ms`, build C answered almost nothing. A router's rehearsal had ended with 64 searches in flight, whose admissions were never given back, and 64 is the least limit for searches with a timeout.
With the fix, `4ebe54f4`, 12 servers answered 7,040 of 17,000 a second and 7,130 of 43,000. Build A, which had no such rehearsal, answered about 4,000.

## Rebuilds

All at 6,300 searches a second on 48 servers, with build A. The usual second's p99 was 102 ms.

| Seconds after two machines were destroyed | Median second's p99, ms | 429s | Slowest write, s |
|---|---|---|---|
| 0 to 60 | 102 to 136 | 0 | 2.6, at once |
| 60 to 140: copies and moves | 324 to 598 | 40 to 69% | 2.1 |
| 140 to 200: three copies at 152 | 174 to 223 | 17%, falling to 0 | 0.5 |
| 200 to 360: the last move at 296 | 106 to 146 | 0 | 0.4 |

The mean machine then had 0.7 cores idle, and two had none. Their searches took about 280 µs each. They were probably covering for the lost servers while they took copies, so that their standby listings were in
many small segments. Lower priorities for background work did not cure it, and a slower pace for each receiver is untried.

Fourteen servers were then added to the 46. In 9 minutes 3.4M listings moved, with p99 about 200 ms and 2.5% refused. Twelve were drained before that had quite ended: p99 was 160 to 210 ms, and 0.7% were refused.
After 7 minutes we stopped the load and restarted everything on build C. The drain ended within 18 minutes of its start, with 6.2M moved in all. From the restart until then, all 48 others counted as filling and no word was tracked.
`verify` ran beside the drain's first 7 minutes, and found no listing doubled or dropped in 62,351 checks, and no other wrong answer. Each client's last wait for green failed, since the drain was still going on.

## First loads

| Servers | Listings/s | The first tenth took | Worst word |
|---|---|---|---|
| 12 | 7,560 | 97 s of 320 | 1.28x, in 860 looks |
| 48 | 25,300 | About 110 s of 382 | 1.28x, in 678 |

## Hours

Each ran build A on one machine of 8 cores.

| Run | Result |
|---|---|
| `verify --seed 1901`, 203 random faults | Every promise held but balance: 339 of 3,399 healthy looks were above 1.3x, in 95 spells of up to 3.9 s, with a peak of 7.0x |
| `verify --faults drain-server,add-server --seed 1601`, 27 of them | Likewise: 88 of 4,372 looks, for up to 8.8 s, with a peak of 3.1x. No search failed. |
| `bench` at 2,704 a second, 70% of its peak, on 6 servers that shared 6 cores with the router | The median minute's p99 was 97 ms and the worst's 623, and 0.1% got 429s. None was wrong. A server's CPU for a search was 208 µs, against 137 at the peak before, so either the host or the index got slower. |

## Summary

### Rates

| | 12 servers | 48 servers |
|---|---|---|
| Searches/s with p99 under 100 ms, at `46bd99a` | 8,000, in one step of two | 8,000, in one step of two |
| p99 at 7,000 a second, an hour later at `78ecbd66` | 109 ms | 105 ms |
| Through relays, which are off at these sizes | 111 ms at 5,000 | 98 ms at 5,000 |
| The most answered, at any latency | 13,900 | 11,600 |
| A server's search threads, for each search | 90 µs | 78 µs |
| The routers, for each search | 250 µs | 390 µs |
| First load, listings/s; its worst word | 7,560; 1.28x | 25,300; 1.28x |

Measured from outside, the median machine was 49% busy at 8,000 to 9,000 a second on 48 servers, and the busiest server 74%. The tail sets the peak.

### Each fault on 48 servers

No search failed or was incomplete, except for the 429s and timeouts shown. Without a fault, a second's p99 at 6,000 searches a second was about 85 ms.

| Searches/s | Event | Searches | Writes |
|---|---|---|---|
| 6,000 | A server is cut off, frozen or killed for 10 s | A second's p99 reached 181, 124 and 164 ms. None took over 250 ms, but for 387 as the first returned. | Resume in 2.6 s |
| 4,000 | The same for a relay | A second's p99 reached 216, 221 and 184 ms. None took over 250 ms during the faults. | Resume in 2.5 s |
| 6,000 | Two busy loops share one machine | The median second's p99 was 94 ms, and the worst 159 | |
| 4,200 | A zone is cut off for 20 s | All answered in full. The slowest took 844 ms. | Resume in 2.6 s |
| 17,000; 42,500 | Twice and five times the peak | 10,200 a second answered, and the rest got 429s. p99 was 1.5 s for two seconds, then about 170 ms, and normal within 1 s of the end. | |
| The same | With `timeout=50ms` | [Almost none answered](#overload) at `78ecbd66`, for a leak in admission that is now mended. Since then, 12 servers answered 7,000 a second. | |
| 4,250 | Four highlighted pages of 5,000; 300 clients' wildcards | A second's p99 went from 65 ms to about 135; to 175 | |
| 6,300 | Two machines are destroyed | 40 to 69% got 429s for 80 s, with p99 about 500 ms. Three copies in 152 s; worst word 1.06x. | Up to 2.6 s |
| 6,300 | 14 servers are added, and 12 drained | p99 doubled, and 2.5% got 429s. 6.2M listings moved, and none was seen doubled or dropped. | p99 400 ms |

On 12 servers a failure is felt more, and a server's return stalled searches for up to 3.3 s. Leave well over 30% of the peak spare if searches must not be refused in a rebuild.

### Method

| | |
|---|---|
| Servers | One on each virtual machine of 2 cores and 8 GiB, in three zones, with 200,000 listings of 400 words and 20 writes a second |
| Routers | Three, each sharing a machine of 8 cores with a coordinator and a part of `bench` |
| Machines | The same search costs up to four times as much on one as on another, and that changes by the minute. Tunnels use the same cores, with round trips of 3 ms. |
| Load | [`bench`](../docs/bench.md)'s `job` mix over TLS, with seeds 1511 and 1512, in steps of 15 s. It checked every answer's hits. `verify` ran beside the drain. |
| Build | `46bd99a` for the rates, loads and the last two faults, and `78ecbd66` for the other faults |
