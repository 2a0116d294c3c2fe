# Relays or flat fan-out

Every server answers every search. Asked flat, each of 2,000 servers hears from each of 50 routers, and
each router sends, receives and merges 2,000 messages a frame. A server's frames are then small, because
each holds one router's searches only.

**The choice rests on counting, not on a measurement.** Both designs are in the product, chosen by
`evenkeel.directOwners`. They have not been compared at a size where it matters, and the threshold of 64
servers is a guess.

## The counts

These follow from the design. `FanOutTest` confirms the router's ten requests at 100 servers.

| For one frame | Flat, 100 | Relays, 100 | Flat, 2,000 | Relays, 2,000 |
|---|---|---|---|---|
| Requests that the router sends | 100 | 10 | 2,000 | 44 |
| Requests that a relay sends | | 10 | | 45 or 46 |
| Nodes that send an ordinary server frames | Every router | Up to 4 | Every router | Up to 4 |
| Round trips before hits are confirmed | 1 | 2 | 1 | 2 |

As many ranges as servers in each makes the larger of the two fan-outs as small as it can be. One level
is then enough for 2,000.

## Where each should win

- **Flat**, with few servers or few routers. It saves a round trip and a queue. With four routers or
  fewer, relays have little to batch again, and only move the merging from routers to servers.
- **Relays**, when routers times servers is large. With 50 routers, a relay's frame can hold the
  searches of a dozen.

## What was measured

| Run | Result |
|---|---|
| Four servers, relays forced, one short run each ([figures](../docs/scale.md#a-trial-of-the-script)) | Relays added about 2 ms at the median. The machine was busy, so that may be noise. |
| `FanOutTest`, simulated | With 100 servers, a frozen relay is replaced and the answer is complete within 300 ms. With 18 under random faults, both designs count each share once or name its owner. |
| About 100 real servers ([placement](../docs/placement.md#on-real-processes)) | Relays gave no wrong answer at low search rates. Flat was not run. |

The comparison is scripted in `bin/scale`, but has not been run on separate machines.

## What to look for when it runs

- The first four servers of a range relay on top of their own share. Every search waits for the slowest
  server, so these may set the peak. Compare the most cores of any server with the mean.
- Ranges follow server ids, which follow the order of joining. One machine's servers may therefore be
  most of a range's relays.
- Replacing a late relay repeats its whole range's work: 45 servers at 2,000, for one that was slow.
- A hedging budget saves up to 100 servers' worth, so a range of more than 100 is never hedged for being
  merely late. That takes over 10,000 servers.
