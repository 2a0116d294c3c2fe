# Forty-eight machines, with hedges from slack

**The questions, written before the run.** On 48 servers of two cores and 200,000 listings each, with 960 writes a second and TLS:

1. What rate holds with p99 under 100 ms, now that [hedges are paid from slack](hedging.md) and [work flows by forecast](routing-by-forecast.md)? The target is 20,000, and p99 under 50 ms at 2,000. The release held none.
2. Where does the tail's time go: the ticks, the relays, the last server or the fetch?
3. What do a frozen and a destroyed machine cost, and do the promises hold?

One machine cannot say. Its servers share cores, so a cover takes its time from the very servers that it is meant to relieve, and its stalls are signals that we chose.
The simulator forecasts a p99 of 49 to 63 ms at 2,000 and 93 to 289 at 20,000, but it fits the last run at only five of nine rates. 48 is the size of that run, and the smallest with four ranges.

**The plan was to meet the one-machine target first, and it was not met.** With 12 servers on 12 cores, one three times as slow and all stalling, 80% of the calm peak had a p99 of 90 and 114 ms in two steps of 60 s, and 547 ms over five minutes.
That step fell twice into a lasting queue. We ran anyway, with a fourth question: does that happen on servers that have cores of their own?

**The answers.** 8,000 a second held for five minutes, with a p99 of 93 ms. **20,000 is missed:** every search was answered, but p99 was 362 ms. So is 50 ms at 2,000, by 3 ms.
No step fell into a lasting queue, and no search was refused. We did not go on to 288 machines.

## Method

`bin/scale` with `per_machine=1 listings=200000 words=400 seed=7301 brief=0 flat=0`. There were 48 virtual machines of two cores for the servers, eight of four for the routers, three of four for the clients, and three coordinators.
Some lacked AVX-512, and their traffic went through tunnels that took 0.3 of a server's cores and up to one of a router's. The cluster was held for 50 minutes.

The servers ran `2dca3d8e` throughout. The 9.6M listings loaded at 23,241 a second, as in the release. Each change of setting restarted only the routers, which then had about 45 s of searches.
Steps last 60 s unless the table says otherwise. They are in order, and cells are p50 / p99 in ms.

| Routers | 2,000 a second | 8,000 | 14,000 | 20,000 | A server's cores at 14,000 |
|---|---|---|---|---|--:|
| `2dca3d8e`, a minute after the load; 2,000 came last | 27 / 53 | 49 / 154 | 75 / 211 | 104 / 362 | 1.00 |
| The same, six minutes after | | 40 / 97 | 64 / 170 | | 0.99 |
| No hedges from slack (`spareHedgePercent=0`) | | | 61 / 135 | | 0.90 |
| One range (`rangeServers=48`) | | | 100 / 211 | | 0.96 |
| Four routers, and so no relays | | | 68 / 334 | | 0.93 |
| `979e55ce`, no hedges from slack, and others after 20 ms and three medians | | | 67 / 297 | | 1.00 |
| The same, and reliefs only for 15 ms and 2.5 medians | | | 80 / 230 | | 0.92 |
| [Large frames hedged later](hedging.md) | | 51 / 133 | 70 / 175 | | 1.00 |
| `979e55ce` | | 40 / 83 | 76 / 330 | | 1.07 |
| The same, for 300 s | | 40 / 93 | | | |

The defaults range from 170 to 330 ms at 14,000, so **these single runs rank no settings**. Only hedges from slack are worth another trial: without them the servers did a tenth less work. They were not turned off at 8,000, where they may be what holds the rate.
In the five minutes, 59 seconds had a p99 of their own over 100 ms, and the worst had 270. Of 18.3M searches, warm-ups included, `bench` found none wrong, stale or partial. In parts it checks no sample exactly.

## Where the time goes

| A router's last answer, in ms | Batching | Before a cover | Travel | On the server |
|---|--:|--:|--:|--:|
| 2,000 a second: the mean | 9 | 1 | 11 | 3 |
| Its slowest frames | 12 | 4 | 22 | 6 |
| 20,000 a second: the mean | 12 | 5 | 17 | 36 |
| Its slowest frames | 12 | 27 | 20 | 107 |

Each pair of rows is one router's log of 10 s. At a low rate, ticks and hops are nearly all of it. At a high one, it is some server's queue: slow frames waited 30 to 97 ms there, and were searched in 2 to 6.
Yet the server that we sampled at 20,000 had its two search threads on a core for only 44% of the time. Relays sent up to 1,900 requests a second, where 100 frames to 12 servers make 1,200, and only one hedge in five to ten won.
So the likely cause is covers, which are dear and often go to a server whose queue their relay cannot see. [The simulator later refuted that](groups-of-slow-servers.md).

## A frozen and a lost machine

At 5,600 searches a second, one server was frozen for 10 s, and another's machine was destroyed 25 s later. Three `verify` clients ran beside `bench`, and every promise held.

| | Failed searches | The worst second's p99 | The slowest write |
|---|--:|--:|--:|
| The freeze and the return | 0 | 251 ms | 2.5 s |
| The loss | 0 | 196 ms | 2.5 s |
| From 25 s after the loss, and through the rebuild | 0 | 283 ms; most seconds had 110 to 230 | 0.7 s |

The tail rose some 35 s before the grace ended, and we did not find why. Every group had three copies 142 s after the loss, grace included. Listings were still moving 7 s later, when we stopped watching.
The worst tracked word stayed within 1.05x, and five words in the real indexes were at 1.04x. In the end the median server had 2.8 GiB resident, a peak of 3.4, and 2.3 GiB of files.

Each `resume` starts another meter of CPU, so the report counts a restarted router several times. Its means are still right.
