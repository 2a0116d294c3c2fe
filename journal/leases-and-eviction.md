# Leases, and evicting without storms

## One lease per pair

A lease per group would cost a message per group and peer. Instead a lease is a promise about every
group that two servers share, stamped with the grantor's map version. The holder uses it only once it
has that version, so it knows of any removal that the grantor knows of. An idle server sends four
messages a second to each neighbour, however many groups they share.

The same stamp ends a wait early. A removed member whose heartbeat shows the new map has stopped
answering. So retiring a drained server, or stopping one cleanly, stalls no write.

## The first design blanked searches in an election

At first a member needed a 2.5 s lease from *every* in-sync peer (a9bb356). Eviction starts at 1.5 s,
which leaves the coordinators one second. That holds for one lost server. It fails when the leading
coordinator dies in the same zone, because an election takes longer, and a lost zone touches every
group.

| Option | Writes resume after | Searches outlast |
|---|---|---|
| One 2.5 s lease | 2.6 s | 1 s without coordinators |
| One 10 s lease (not built) | 10.2 s | 8.5 s |
| Fresh leases from a majority, extended ones from the rest | 2.6 s; 10.2 s if a minority is left | 8.5 s |

We chose the third (e337b60). Any new set that keeps a majority of the old shares a member with the
reader's majority, and that member's short wait holds the commit. Only a minority must wait long, and
a lone survivor cannot take writes until it has a second copy anyway. `verify` on four local servers
then measured write stalls of 2.46 to 2.67 s, and no incomplete answer with a zone and a coordinator
killed together.

It took three tries to get the rule right.

- Two removals in a row can each keep a majority and together keep a minority. So the rule looks at
  every set since the last one that committed.
- With one member restarted and the leader killed, the survivor waited 10 s, and an existing test
  failed. A run that ended more than a lease ago is in nobody's majority, so it now counts as kept.
- We counted a server that was *declared lost* as ended. It can be running behind a partition. The
  fault simulator found an acknowledged delete reappearing, at seed 57142. Fixed in 88ebab2.

## Storms

The simulator has no CPU, so it showed none of this. The first bulk load on real processes, with a
load average over 100 on 32 cores, evicted healthy servers again and again. Logging each eviction's
reason showed three causes.

1. **Heartbeats queued behind bulk writes.** No single stall passed 700 ms, but a request and its
   answer each waited in two queues. Heartbeats are now handled before every task on the loop.
2. **A slow index passed for a stuck one.** A release held for 8 s got its server evicted. Now only
   an index that does nothing at all counts.
3. **Rejoining flooded the index.** The log arrived at network speed, which stalled the server's
   other groups, which led to cause 2. Catching up now waits for each batch to be released.

Loading 50,000 listings on four servers and five shared cores gave 80 logged eviction proposals
before these changes and none after (680a73f). The machine was less busy for the second run, so we
checked with 600,000 listings on three servers, at a load average near 85: none.

About 100 servers on saturated virtual machines still had waves of evictions when their first
searches met a cold JIT, on a build with the three fixes. A fixed limit cannot suit both that and a
3 s failover. So the limit now rises while a server has itself stalled, or has seen two different
peers answer late. One frozen peer raises nothing. The extended lease is what makes the longer wait
harmless to searches.

To see it work, we pinned 15 cold servers to one core and ran `bench` against them for 170 s, once for
each row. These are the eviction proposals that they logged.

| | For silence | For a stuck disk or index |
|---|---|---|
| A fixed limit | 271 | 72 |
| A limit that rises | 0 | 111 |
| The same, and 30 s for an index (c42f9af) | 5 | 0 |

The second row showed that a starved index can spend more than 8 s on one step. In none of the
runs did `bench` finish, so this shows stability and not throughput.

## Incomplete answers after one failure

Three runs on real machines gave incomplete answers where one failure should give none, and left too few
logs to say why. We had blamed overload, which the simulator cannot show. But it can hold a server's loop
up at random, and that reproduced a likely cause of each. The rows are `OutageTest`'s scenarios, on 12
seeds, before and after a70af4d.

| Seen on machines | Scenario | Before | After |
|---|---|---|---|
| 690 of 3,577 incomplete after 20 of 102 servers were killed | 6 of 30 killed while all stall for up to 1 s | A group unanswered for 0 to 14.2 s, median 6.8 | 0 |
| 6 incomplete when a zone died after a restart | The same, with a set of two | 0.9 to 6.3 s | 0 |
| A 6.9 s write stall 27 s after a machine restarted | A machine cut off after another was cold | Writes waited over 3 s in 5 seeds, and some failed in 2 more | 2.4 to 2.6 s |
| Evictions at a large first start | First connections take up to 12 s | 228 to 271 changes of set | 0 |
| Evictions at the first searches | Every server is silent for up to 5 s | 171 to 350 | 0 in 9 seeds, 14 in 3 |

1. **Every stall of its own made a server start counting silence afresh**, and raised its patience too.
   One that stalled every few seconds never evicted anyone, and after 10 s its lease from the dead peer
   ended. Now it deducts its stalls or its patience, whichever is more.
2. **The extended lease did nothing for a set of two**, whose majority is both. Patience then delayed the
   eviction past the lease's end. We first let such a set answer on the extended lease alone. That made
   writes wait 10 s when a leader died just after a replica's restart, and a test with a limit of 5 s
   failed. Now the holder asks for 4 s plus its own patience, and the grantor promises that.
3. **Two late servers on one machine counted as slowness all round.** Patience now counts machines, and a
   peer whose connection broke while it was answering gets none.
4. **Patience was learnt from late answers, which come too late when load arrives at once.** Now three
   machines in two zones that are late at the same moment are enough. The price is that two zones which
   really fall silent together are evicted late.

The first fix went too far, which only real processes showed. We pinned 15 cold servers to one core, asked
for 300 searches a second, far more than they can do, and froze three of one zone. Each figure is one run.

| | Proposals to evict a healthy server | Searches answered a second | Incomplete answers |
|---|---|---|---|
| Before (3de0f46) | 1 | 1 | 4 |
| The four fixes (4f86e22) | 27, 59 | 42, 58 | 0, 1 |
| And a deaf server evicts nobody (6d3b757) | 0, 4, 0 | 20, 55, 22 | 107, 107, 103 |

The old code was calm only because it hardly evicted anyone. The new one let a server whose *network*
thread was held up, while its loop ran on, evict all its healthy peers. So time in which nearly every
neighbour is late now counts as a stall of its own, for up to 15 s. In the last run, the searches that
failed or were incomplete had all been sent before the freeze, so [the overload caused them](#incomplete-answers-on-starved-servers). Every run had a p99 of 10 s, and no answer was wrong.

Twelve seeds had also been too few for the sudden load: among 40, one gave 78 changes. The slowest servers
were still silent after the rest had answered, so that patience now lasts 6 s. That broke the set of two
again, whose patience could now jump after its last lease was granted, so there it is capped by the lease.
On 100 seeds the sudden load changes no set in 98, and 27 at most. No other scenario leaves a group
unanswered or evicts wrongly, and the longest write stall is 2.6 s.

## Incomplete answers on starved servers

The rise from 0 or 1 to about 105 above was put down to `6d3b757`. But the two rows are 21 commits apart, with four changes to the fan-out and one to
shedding among them. We repeated the trial with every refusal logged, and in the simulator, where 15 servers stall
at random and links are slow. Each simulated figure is the incomplete answers among 1,200, over six seeds.

| Stalls of up to | About every | Link delay up to | `4f86e22` | Just before `6d3b757` | `6d3b757` | `dae5e25` |
|---|---|---|---|---|---|---|
| 1.5 s | 1 s | 0.3 s | 12 | 6 | 3 | 0 |
| 2 s | 1 s | 0.3 s | 233 | 122 | 151 | 0 |
| 2.5 s | 2.5 s | 0.1 s | 36 | 22 | 55 | 0 |
| 4 s | 8 s | 1 ms | 62 | 16 | 44 | 38 |

So the fault was there before that commit, which at most added to it. On starved servers a heartbeat's round trip
passes the lease, and now and then all three members of a group refuse. The router was meant to wait that out, and did not:

1. An outage ended only after 5 s with no refusal, however often the share had been answered between. So after the first 1.5 s every lapse was named at once.
2. A probe's answer was thrown away after 1 s, so a server that always answered late stayed lost.
3. The 1.5 s did not grow with the router's own evidence of slowness.

All three are fixed in `5eaf818`. One refused frame fails every search in it, which is why the real counts jump: in one log, 16 unanswered shares made 198
answers incomplete. The difference between 1 and 105 can be one frame.

Longer leases for patient servers would remove the lapses themselves. We did not build that: a restarted
grantor's promises would have to be assumed to last 8.5 s, which every failover after a restart would wait for.

The real trials did not show a gain in the total. They shared their cores with compilers, and the only one that `bench` finished answered 6 of the 300 searches a second.

| Build | Evictions proposed | Incomplete at the router | The first of them, after |
|---|---|---|---|
| `06a8c8f` | 0; 38 | 217; 1,025 | 34 s; 6 s |
| The same without the rules of `6d3b757` | 10 | 572 | 7 s |
| `5eaf818` | 50 | 973 | 53 s |

In the last row `bench` had long given up on them. Frames had queued for over 5 s, and the map version that they named had
expired, three times running. That is still open. The build before it also had a run with 92 proposals, and whether it evicts more than `06a8c8f` is lost in this noise.

## Write stalls in back-to-back faults

`verify` saw writes stall for 3.9 s, and we suspected patience. In a run of 43 faults at `06a8c8f`, ten requests took over 3 s:

| Requests | Longest | Cause | Now |
|---|---|---|---|
| 7 | 8.2 s | They asked for a refresh, which waits for term statistics. Those wait up to 6 s for a silent or starting server. The cause is from reading the code. | A refresh does not wait for them while a server is away. |
| 3, in one fault | 3.9 s | Probably patience, left from the fault before. `OutageTest` reproduces that. | After 3 s with no delay, only 1 s of it is left. |

That second costs nothing, since writes wait for the lease anyway. The price is that a lone stall of 2.5 to 4 s gets its server evicted more often: with one every 30 s on each of 15
servers, sets changed 872 times where they had 611.

## One-way partitions

Silence means no *round trip*, so a one-way cut looks the same from both ends. Each end proposes to
evict the other, and the first proposal wins. The loser cannot return while the cut lasts, because a
member takes a pledge only when it is in touch with the joiner. All six one-way cuts among three
members evict one, and then stall no write for the 90 s that the test runs.
