# The run on 2,000 servers

An older build ran once on 2,000 servers, for 14 minutes, on 500 small machines, at the end of [the climb](climbing-to-2000.md). It formed, loaded 40M
listings, kept them level and recovered from the loss of 20 servers, with no wrong answer. **It missed
the goals for speed by a wide margin**, on a quarter of the cores that those goals assume. The index, the fan-out and placement have since been rewritten.

## Against the goals

| Goal | Measured | Met |
|---|---|---|
| 2,000 servers and 50 routers, with default security | Loading began 46 s after the start command | Yes |
| 400M listings, and at least 40M | 40M of 80 words, loaded in 314 s: 127,000 a second | The least |
| Every tracked word within 1.3x | 5,000 tracked. The worst was 1.18x before the loss, and at most 1.27x during and after the rebuild. | Yes |
| No promise broken | None, in two clients' histories of 5,481 writes and 2,568 searches through the loss | Yes |
| 40,000 writes a second, visible in 2 s | 10,000 a second held beside up to 10 searches, with p99 of 0.6 to 0.8 s and every probe visible within 1.6 s. See below for 40,000. | No |
| Search p99 under 100 ms | 1.0 s at 10 searches a second | No |
| 7.5 searches a second per core | No rate had p99 under 100 ms. The most with every search answered was 32 a second, or 0.03 per core. | No |
| Every answer complete through the loss | Yes for the minute after it. In the rebuild, 240 searches timed out and 4 were incomplete. | No |
| A server's CPU per search within 1.5x of that at 12 servers | 1.1x, but only at up to 32 searches a second | Not shown at a useful rate |

At 40,000 writes and 10 searches a second, every write was acknowledged, with p99 of 3.6 s, and no probe
was late. Search p99 was 4.6 s. But the 50 clients began their 30 s up to 26 s apart, so the run does not
show that the cluster carries the whole of that rate.

### The loss

Five machines of one zone, with 20 servers, were destroyed under 10 searches and 10,000 writes a second.
Two `verify` clients added about 15 searches a second.

| Seconds after | Cluster | Searches | Slowest write |
|---|---|---|---|
| 0 to 60 | 240 of 8,000 groups have two members | All complete; the slowest took 0.9 s | 2.8 s |
| 60 to 110 | Those groups are copied, and 400,000 listings move, most in 20 s | For 35 s, most time out at 10 s | 17 s |
| From 125 | Green | All complete; the slowest took 1.0 s | 1.3 s |

### How it was run

| | |
|---|---|
| Commit | `346cc23` |
| Machines | Virtual, with 2 cores and 8 GiB: 500 with four servers each, 50 with a router and a part of `bench`, and 3 for coordinators. Their traffic went through tunnels that use the same cores. |
| Choice of machines | Of 560, the 60 slowest were left out. The rest still differed by a factor of two. |
| Servers' JVMs | `EVENKEEL_BRIEF=1`, the serial collector and a heap of 900 MB to 1 GB. On half a core, the optimizing compiler does not pay for itself in 14 minutes. |
| Order of starting | Faster machines waited up to 22 s, at random, to spread slow ones over the relays' ranges. |
| Checks | `bench` checked every answer's hits, but no totals or facets. `verify` checked those on its own listings. Balance is as the cluster reported it. |

## What limits it

| Limit | Advice |
|---|---|
| Every search waits for the slowest machine, and a write for the slowest of three. On busy machines, each hop through a relay waits for a core as well. | Give each server at least a core. With that, 12 to 48 servers held p99 under 100 ms on the same machines ([journal](climbing-to-2000.md)). |
| A rebuild takes all the spare CPU of the lost servers' neighbours. | Leave headroom. Later builds [yield](../docs/placement.md#yielding-to-searches) at first. |
| Ranges follow the order of joining, so slow machines, which join last, share a range and its relays. | Start machines in a mixed order. |
| The first searches cost a cold server seconds of CPU. | Start at a few searches a second. |

Nothing here is extrapolated. The goal of 30,000 searches a second, on two cores and 200,000 listings a
server, was not tried.
