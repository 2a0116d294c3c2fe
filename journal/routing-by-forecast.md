# Routing by forecast

**Problem.** One of twelve servers was three times as slow, and the rest had half of their time to spare. Yet searches waited for hundreds of milliseconds, mostly on *healthy* servers.
The [rota](uneven-machines.md) drew covers by lots, held each draw for five frames, and went by figures that were 350 ms old. A cover adds 60 to 100% to its server's work, so queues built up on whoever had been idle.

**Choice.** Whoever asks the servers forecasts when each would finish the next frame, and gives an owner's shares to its neighbours if they would finish well before it. The rota went, and [later came back](#a-rota-for-what-lasts) for lasting causes.
It had saved a relay twelve requests a frame for each covered server. With three trios there are three.

Each figure is p50 / p99 in ms, of one run of [the scale simulator](../docs/scale-simulator.md) with `--traced`, in steps of 2 or 3 s. A third of a p99 is noise. None is from real machines.

## Twelve servers of two cores, behind a relay

A search costs 80 µs. With no stalls and no slow machine, 16,000 a second get 54 / 88, and 72 / 95 in a second run. The rota got 84 / 112.

| One server three times as slow, and all stalling | 9,000 a second | 11,000 |
|---|---|---|
| Before [one policy](hedging.md#one-detector-and-one-policy) and the forecast | 60 / 276 | 124 / 229, and 7% refused |
| After, in three runs of slightly different builds | 46 / 131, 45 / 122, 48 / 145 | 56 / 112, 56 / 121, 62 / 162 |
| With slow spells too: the rota, under the new policy | 150 / 635, and 15% refused | 77 / 215 |
| With slow spells too: the forecast, in two builds | 54 / 239, 299 / 983 | 61 / 188, 79 / 362 |

**So the aim of 80% of the calm peak under 100 ms is missed.** 11,000 is 69%. The slow machine spends over half of its time on writes and reads, so it can search very little.
Its shares cost about three searches elsewhere, since a cluster this small keeps its twelve trios. That alone puts the ceiling near 75%.
A spell on one of its neighbours then leaves some groups with one quick member, and that one's queue sets the tail.

## What each rule is for

| Rule | Without it |
|---|---|
| A neighbour in another range is taken to have this range's median queue | Its queue cannot be seen. When all servers were saturated, ranges passed work to each other, and answered 839 of 1,000 searches. |
| A server's last answer counts if it beats its stated capacity | Capacity follows busy time, so one that had recovered sat out for seconds more. |
| A relieved server may still cover for another | With both neighbours of a slow server queuing, neither could shed its own shares. |
| The margin is a whole median with no slack, unless the server is known to be slow | Not measured. It keeps noise from moving work where all servers share their cores. |
| Fetches avoid a server whose replies are slow | Not measured by itself. |

## A rota for what lasts

Once trios were off, a relay's cover took up to ten [requests of their own](bugs/covers-take-requests-of-their-own.md), for as long as its owner was slow or dead. Only whoever asks the relays can move a share to another range, and all of those must agree.
So the rota is back for lasting causes, beside the forecast for passing ones. It is not the old one:

| | The old rota | Now |
|---|---|---|
| Who rests | By lateness and by load | By capacity alone. Lateness is the forecast's. |
| Who covers | Lots, weighted by how busy each was 350 ms ago, covers included | The forecast's own rule, on the time that each server's own shares take |
| For how long | Five frames | Two sets of neighbours take turns, frame by frame |

With one range the relay sees every queue and its covers join anyway, so there is no rota. The messages are those of level 16. Old and new routers follow each other's figures but choose different covers, which only makes more frames.
