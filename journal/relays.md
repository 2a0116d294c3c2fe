# Relays or flat fan-out

Every server answers every search. Asked flat, each of 2,000 servers hears from each of 50 routers, and
each router sends, receives and merges 2,000 messages a frame. A server's frames are then small, because
each holds one router's searches only.

Both designs are in the product, chosen by `evenkeel.directOwners`. **Flat was as good or better in nearly
every comparison, up to 164 servers and 10 routers.** So the threshold went from a guessed 64 to 256. Above
that the choice of relays rests on counting: flat has not run there.

## The counts

| For one frame | Flat, 100 | Relays, 100 | Flat, 2,000 | Relays, 2,000 |
|---|---|---|---|---|
| Requests that the router sends | 100 | 9 | 2,000 | 42 |
| Requests that a relay sends | | 12 | | 48 |
| Nodes that send an ordinary server frames | Every router | Up to 4 | Every router | Up to 4 |
| Round trips before hits are confirmed | 1 | 2 | 1 | 2 |

About as many ranges as servers in each makes the larger of the two fan-outs as small as it can be. One
level is then enough for 2,000.

## Measured

Each cluster had both kinds of router, on 2-core virtual machines, with TLS, 20,000 listings and 20 writes
a second for each server. The relay routers also forwarded writes and reads, as they do in a large cluster.
Each cell is one step of 15 or 20 s.

| Servers, a machine | Routers | Commit | Searches/s | p99 ms, flat | p99 ms, relays | Cores a server, flat | Relays |
|---|---|---|---|---|---|---|---|
| 36, 2 | 10 | `1fbe14e` | 400 | 118 | 131 | 0.37 | 0.37 |
| 48, 2 | 4 | `a0b3e30` | 100 | 64 | 120 | 0.26 | 0.25 |
| | | | 300 | 118 | 149 | 0.32 | 0.32 |
| | | | 800 | 765 | 202 | 0.39 | 0.37 |
| 96, 4 | 4 | `9261e53` | 30 | 206 | 1,232 | 0.23 | 0.25 |
| | | | 100 | 468 | 3,543 | 0.28 | 0.29 |
| | | | 300 | 2,929 | 5,698, and 9% shed | 0.31 | 0.31 |
| 164, 4 | 5 | `a0b3e30` | 30 | About 600 | 10,000: the livelock below | | 0.28 |

The order matters, because the servers were still warming up. At 36 and 48 servers relays ran before and
after flat, and the later step is shown; the earlier one at 48 had p99 of 360 ms at 100 a second. At 96
and 164 they ran first. The one win for relays, at 800 a second, was the first time that flat saw that rate.

- **Relays saved no server CPU.** Four relays share a range, so with four routers there is nothing to
  batch again, and ten made no difference that showed.
- **They saved router CPU:** 0.30 cores against 0.47 on the busiest, at 36 servers and 400 searches a second.
- **On busy machines they cost far more than a round trip.** A relay competes for a core with three other
  servers, and everything in its range waits for it twice.
- **They bound connections**, which is why 2,000 servers use them. See [Connections](connections.md).

## A duty of servers, or processes of their own

`bea37a1` added `evenkeel relay`. Six ran on machines of their own, beside 45 servers of 200,000 listings. At 7,000 searches a second, two routers switched between the
designs every 6 s. Figures are the median second's p99, in ms.

| A relay is hedged at | Servers' duty | Own processes |
|---|---|---|
| The usual allowance (40 s each) | 152 | 138 |
| Twice that (10 s each, before a machine was lost) | 157 | 124 |
| Four times (likewise) | 136 | 113 |

Asking directly gave about 87 at that rate. So processes cut the tail by a tenth to a fifth, for 13% more cores, which were under a fifth busy. We did not find each design's peak. We kept the duty, because at this size the gain
about equals its cost, and it needs no machines or addresses to manage. At 2,000 servers, 45 relay machines would be 2% more cores and each duty six times as heavy, so that is where to try them again: see [the forecast](forecast.md).

A relay process used about 45 µs a search for its 8 servers, network and TLS included, and the tunnel 20 more. The merge alone is 10 µs for 45 servers on a quiet core (`MergeBenchmark`).
Most hedges of a relay were futile, since it was only waiting for a slow server. One that answers pings now gets three times the allowance.

## Two faults that only busy machines showed

### Work passed round for ever

With 164 servers and 30 searches a second, relays timed out at 10 s while flat answered in under a second.
The first guess was overload, but the machines were a third idle. The second was too many covers.

A log of old frames showed one frame sent 53 times. When a server missed a probe by 80 ms, its call was
taken back and its reply forgotten. A relay needed hundreds of milliseconds to answer, and on a busy machine it
seldom went that long without missing a probe. So the range went from relay to relay, and back to the first.

Each taking back now triples the silence needed for the next (`1b67f1d`). On one cluster of 96, switched
while it ran:

| Searches/s | Before | After |
|---|---|---|
| 100 | 52 answered a second; p50 7.1 s | All answered; p50 1.3 s |
| 300 | 13 answered a second | 238 answered a second |

That trial used a factor of four, and its servers were warmer afterwards. In `StutteringTest` the worst of five seeds fell from 9.2 s to 1.3 s.
Racing the old call instead of forgetting it would be better still, but was not built.

### A starved relay thinks that everyone is silent

After that fix, three of every four requests from a relay on a slow machine were covers. Two remedies were
weighed.

| Remedy | Verdict |
|---|---|
| Cover at most a quarter of the servers | Not built. It would delay the covering of a frozen zone, which is a third. |
| Learn from false alarms | Chosen (`9261e53`). Each adds 20 ms to the 80, and each second takes 20 away. A single real freeze costs almost nothing. |

In `StutteringTest`, covers fell from 752 to 119. On the 96 servers the gain was small, and mixed with a
change in the order of starting: at 300 searches a second, 274 were answered against 238, and none failed.

## A range with one relay

In an hour of `verify` (seed 4002, `346cc23`), the router with relays named a killed server as missing for 40 s. The logs were
lost, but the seed fixes the victims, so we replayed its random choices with no cluster. With six servers, faults 62 to 65 are
the one-way cut, isolation, freeze and kill that were noted. The server that was cut, isolated and then killed had id 7, if the first six joined in order. Ids 4 and 5 had been declared lost
and 6 drained. Ranges are four ids wide, so it was its own range's only relay, and nobody was left to ask for its covers.

That alone lasts only until the server is marked down, for a reason that nobody intended. The router then fell back on
the range's gone ids, whose addresses belong to the same processes under new ids, and those answered. But a gone id is never probed, so
one slow answer left it lost for good. The earlier faults had used them up. We built that layout by hand, killed id 7, and
searched once a second through both kinds of router:

| Build | Before the kill | Seconds in which the relay router named it | The direct router |
|---|---|---|---|
| `06a8c8f` | Nothing | 1 of 15 | 0 |
| `06a8c8f` | The server frozen for 13 s, and another for 0.3 s meanwhile | 24 of 25 | 0 |
| With `8249588` | Either | 0 | 0 |

Counts failed as searches did, so the note that it struck "searches of changing listings" misled us towards the reading of hits.
The same hole was open to any range that is one rack. Ranges now borrow relays until they span four machines and three zones.
Letting the router ask an orphaned range directly was not built: it opens 48 connections on every router at the worst moment.

The fault simulator had no fan-out, and judged no availability. It now has both, and found three more ways for one failure to cost an answer:

| Found | Fix |
|---|---|
| A relay that reached the router but no server named its whole range, and was believed. 9 of 134 seeds with relays were slow or incomplete. | A second relay is asked (`8249588`). |
| A second hedge went back to that relay, which so agreed with itself. | Opinions are counted by relay (`d371788`). |
| After a coordinator outage, two servers watched only each other for the map, and refused the router's version. | A frame names its sender, who has it (`d371788`). |

Replaying old commits tied three seeds to their causes.

| Seed | Failed | Cause |
|---|---|---|
| 4014 | From `8249588` until `d371788` | The two servers that watched only each other. That commit let them fetch the version. [`6eab802`](map-spread.md#roots-that-watched-each-other) sends them back to the coordinators. |
| 1263, 1650 | From `d371788` and `ebea13e`, until `b169757` | A server that was cut off evicted its two healthy peers after 2 s, since they were still patient from earlier faults. Its groups then had nobody that a relay could reach. A minority now waits out the others' patience. |

Seeds 294 and 300 were noted as failing during that work, but pass on each of 11 commits from `8249588` to `b169757`. They must have failed on uncommitted code, and their causes were not recorded.

A relay could instead refuse its duty when it has no leases. That takes 2.5 s to show, and misses a cut towards servers of its own zone.

## What faults leave behind in the fan-out

At `6eab802`, 9 of 20,000 seeds failed the last check, in which one server fails after the cluster has recovered. No answer was wrong. There were two causes.

| Seeds | Cause | Fix |
|---|---|---|
| 3501, 100665, 101709, 103965, 110568 | A second relay was asked only in the first 1.5 s of a range's outage, and any partial answer began one, even that of an expired frame. A relay that was cut off within 5 s was then believed for as long as searches kept coming. | One relay is believed only for 2 s after a second has left out as many. |
| 3576, 105522, 107091, 111531 | Sixteen frames whose messages were lost filled a lane, on a router or a relay, until their calls timed out after 30 s. | One more frame may leave when all are old, and frames that it overtakes stop counting. |

The first fix was not enough: in seeds 202227 and 305034, two relays gave up on the same frames, which were over 15 s old, and that passed for agreement
about the present. Agreement now counts only on a frame that took at most three times the wait for a refused share.

Seed 402207 showed a third cause, which needs relays in a cluster far below the default threshold. A cut-off relay was still patient from earlier packet loss, and took over 2 s to give up. It had the only
range, so no median made it late. With fewer than eight ranges, a cheap frame is now hedged after 1 s regardless.

Any other frame is hedged only once half of its sources have answered, so one that lost most of its messages still waits the 30 s. Hedging it regardless
was not built: it looks just like overload, which hedges would feed. Over TCP a lost message nearly always comes with a broken connection, which fails the call at once.

The first test of a cut-off relay had proved little. In its layout that relay was a member of every group, and answered for all of them itself. It now loses its leases too.

## Still open

- Ranges follow server ids, which follow the order of joining. Slow machines join last, so in the log it
  was nearly always the last range that was late, and its four relays were on two machines. Ranges
  by id modulo their number would spread them, at the cost of ranges that no longer follow racks.
- Replacing a late relay repeats its whole range's work: 48 servers at 2,000, for one that was slow.
