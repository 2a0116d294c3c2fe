# Copies first, one budget, and ownerless tombstones

## The problem

A rebuild refused up to 77% of searches. Each group forced 75 moves a second off a lost server before it had its third copy, so the listings piled up on
two survivors and moved again later. The planner read 600 candidates ahead for every batch, and then read them all again.

## Steps, in the scale simulator

Each row is one seed, and gives the worst step of 5 to 15 s. The first cluster lost 4 of 48 servers, at 4,000 searches and 960 writes a second. That is nearly its peak.

| Build | Listings a server | Refused | What was left |
|---|---|---|---|
| Before | 20,000 | 90% | |
| Copies first, one budget, each listing read once | 10,000 | None while copying, then 86% | Other groups saw uneven totals, and analysed listings with a third of a core |
| Reading is paced, totals wait for the rebuild, and moves are half as fast | 10,000 | 50% | Searches for hot words |

The second lost 2 of 24 servers with 10,000 listings each. Its searches cost 1.8 ms.

| Build | Searches/s | Refused | p99, against 55 to 70 ms before the loss |
|---|---|---|---|
| Before | 250; 210 | 66%; 60% | 5.0 s; 5.5 s |
| As above, and hot words wait for the rebuild too | 250 | 39% | 3.1 s |
| Idle time sets the headroom | 210 | None | 0.75 s |

We had trusted late timers to show a busy machine. But a thread that has slept goes first, so timers stay punctual while a search thread waits for its core.
Counting low-priority work as busy was a second mistake: a fill's own folds would hold it back.

What was left of that p99 came with the planner going through its known listings again and again. It now rests between such passes, which was not measured by itself.

With 20 of 288 servers lost at 1,000 searches a second, and before idle time was used, none was refused in the first 24 s, and p99 was 75 to 115 ms against 69.
By then 210 of 240 groups had their third copy, and 10,500 listings a second were moving. The run was stopped there.

## On real processes

Six servers with 150,000 listings, a router and the client shared four cores of a busy machine. Each build took 55% of its flat-out rate and 120 writes a second, once.
Both were still compiling, so the rates are below what warm servers take.

| One server is lost | Searches/s | Refused | Median second's p99, by 10 s | Three copies |
|---|---|---|---|---|
| Before | 821 | 0 | 82 to 468 ms | 2 of 12 groups after 64 s |
| Now, without idle time | 1,357 | 0 | 38 to 96 ms, and 79 before | All after 132 s, on the one server left in that zone |

Adding two servers there refused nothing either, but nothing had moved after 110 s: indexing rested for its elapsed time, most of which was waiting for a core.
It now rests for its CPU time, and a filling server keeps a quarter of a core. With no searches and cold processes, the new servers were then 22% full after 90 s.

## Whole shares, or listing by listing

The commit "Try handing a share whole to its server's successor" gives a share to the new member while that is within 1.1x of the mean.

| 24 simulated servers at 250 searches/s, in the first 10 s of moves | Moves/s | Shares done | Planning and counting, ms/s | Refused |
|---|---|---|---|---|
| By the rule | 1,440 | 12 of 24 | 253 | 39% |
| Whole | 1,430 | 7 of 24 | 275 | 34% |

It saved nothing, and was removed. Once the third copy exists, moves claim room, so they need their words either way. The index also keeps listings by owner, so each takes a new slot.
One record that renames an owner would avoid both, but every reader of an owner would need that table. It was not built.

A move therefore still costs far more than the 200 µs that we aimed for. A drain of 25,000 listings on cold servers spent 0.9 ms a move on planning, analysing and counting,
and more than that on indexing and folds, which also took in 75,000 copies. The leader, the source and the target each still analyse the listing.

## Tombstones

| Option | Verdict |
|---|---|
| Leave tombstones out of the shares, and ignore their owners once they are cold | Needs a migration of the counts by which damaged copies are judged, and a new proof for dropping an owner. Rejected by reasoning. |
| Log that a cold tombstone has no owner | Chosen. It costs one more small write for each delete, and old stores convert as they run. |
| Pack them into blocks | A rescue reads row by row. Not built. |

These are for each live listing of 3.2 kB, in one run on a real store. A drain moves none of the ownerless ones.

| Tombstones | Bytes | Reading and storing a copy | Scrub |
|---|---|---|---|
| None | 3,355 | 24 µs | 24 µs |
| 12, owned | 5,863 | 53 µs | 28 µs |
| 12, ownerless | 5,287 | 43 µs | 30 µs |

Indexing the copy costs over 100 µs more in every row. The scrub's slices count 24 old tombstones as one listing, so a pass takes about 1.5 times as long, where it took 13.

## Filling at the pace of the spare CPU

A server that joined three others with 300,000 listings was a third full after 90 s, while half of the cores stood idle. Each row adds one more cold server to that cluster, on three cores with no searches, once.
So later rows have fewer listings to gain, and more processes on the cores.

| Build | Servers | Its listings after 90 s | Idle or at low priority |
|---|--:|---|--:|
| Before | 4 | 26,100 of 75,000 | 53% |
| Max-min fair shares, and the analysis travels with the move | 5 | 21,000 of 60,000 | 49% |
| The headroom rises faster the more is idle | 6 | 47,000 of 50,000, and green 4 s later | 36% |

We blamed the equal division first: every group that levelled a little took as large a part as one that was being handed over. Curing that gained nothing by itself.
Batches and folds come in bursts, so about one reading of the idle time in seven was crowded, and each such reading undid five good ones. Nothing changed for a machine that is less than 35% idle.

In the last row, 730 moves a second and the copies beside them took 2.1 cores. Twelve simulated servers of two cores, a quarter busy with searches, moved a lost server's listings at 2,400 to 2,600 a second before these changes.
That is a million in under seven minutes, against a target of five. Reading on between batches made no difference there, perhaps because a simulated read never runs out of time.

## Analysing a moved listing once

Spelling a listing out of the index cost each member as much as analysing it, and two members analysed it as well, for their word counts. The leader has just analysed it to choose its server,
and now sends that with the move, as a router does with a write. A move of another version, or of a listing whose words were already known, goes without.

| Samples in a fill, for each one of adding a moved listing to a delta | Before | After |
|---|--:|--:|
| Spelling it out of the index | 1.26 | 0.44 |
| Analysing it for the counts | 0.86 | 0.32 |
| Analysing at the leader | 0.44 | 0.66 |

That is about a seventh of a move without its folds. The target of 200 µs is still missed several times over: each member reads the listing, gives it a new slot and folds it.
Renaming a whole share would avoid that only for the listings that stay with the new member. If it ends with a third of the share, as the other two do, the rest must still move.
