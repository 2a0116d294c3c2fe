# Splitting groups

## The problem

The number of groups was fixed when a cluster was founded. Three servers got 24 groups, which is 72 copies, so a 73rd server could hold nothing. Well before that, a server with one or two groups
has too few partners to cover for it or to level its words. The only way out was to export everything into a new cluster.

## The options

Only the last was built, so the others have estimates and no measurements.

| Design | Against it |
|---|---|
| Found every cluster with thousands of groups | Each of three servers would be in all of them. A group costs a byte of counts for each word, 32 kB of recent edits, and a share in every frame. |
| Move a range between two logs, as replicated writes | It needs a commit across two groups, and each listing is in one index twice meanwhile. |
| Log a seal in the whole, and then publish the halves in the map | The upper half takes no writes between the two. If the coordinators fail then, that lasts until they are back. |
| Publish first, and have the leader log the split | The new group has members and holders before it has data. Each eviction, copy and recovery in between needs a rule of its own. |
| Let both halves share the whole's keys in the store | Nothing is copied, but the rescue of a damaged store tells a row's group from its key. |
| Give both halves fresh ids and explicit ranges | Coordinators that go back in time can give one id to two ranges, and the list of groups gets holes. |
| **Split each copy where it stands, and begin a new epoch** | Half of the data is written again. Groups split in a fixed order. |

## Why the last

It adds no step to the protocol. A copy of the whole, at any position, *is* a copy of each half at that position. So whatever was true of the whole's copies is true of each half's: the holders have every commit,
the coordinators' note of commits still binds, and an old disk is merely old. A new epoch already lets a leader commit or drop the entries in flight, and each half now does that by itself.

What it does need is that nobody mixes up a half with the whole. So a part, a poll of commits, a promise about an index, a scan and a slice of the scrub each say which range they mean, and any other copy refuses them.
A member's fence, commits and promises are handed to both halves in memory. Opening them as after a restart would have forgotten those, and then a single failure could have made searches partial.

Linear hashing makes the ranges a function of two numbers. Merging two maps is then splitting the smaller until they are of one size.

The index could have relabelled its listings, by indexing half of them again or by wrapping each segment. It was less code to leave each role naming the range that it was indexed in, and to fall back on the id's hash.
That also answers searches that name the map from before, which would otherwise have been started again at each of a round's splits.

## Planted faults

Each was put into a copy of the build. The first four ran on 100 seeds of replication, and the last two on whole nodes.

| Fault | Seeds that failed | As |
|---|---|---|
| The upper half gets no receipts | 4 | A write applied twice |
| Edits made while the upper half is copied are not copied | 24 | An older version after a newer |
| A leader admits a part that was cut for the whole | 1 | A listing in the wrong group |
| A search of the whole checks only the lower half's leases | 1 | A wrong search |
| The index shows all of a role when half is wanted | 2 of 2 | A listing counted twice |
| A scan stops at the end of the lower half | 4 of 7 | A listing missing from an export |

Without them, 750 seeds of replication made 2,825 splits and 36 of whole nodes made 155, and none failed. Two faults were found by reading, and not by any seed. A dropped group's empty mark in the index
could stand in for one of its halves. A refresh did not follow a half to its new servers.

Two more showed on real processes.

- A round at first began whatever the disks held. It writes half of the data again, and at 88% that filled the disks in 20 s and got 65% of writes refused. Stopping at 85% was [not enough](bugs/splits-fill-low-disks.md) either, so a round now needs room to grow.
- Members split at different positions, so each counts a move in flight in a different half. The scrub compared that count, and had sound copies replaced. The seeds passed all the same, since a replaced copy breaks no promise. The count is now left out.

## From 3 servers to 48

Real processes, with 24,000 listings, under `verify --url --clients 1`. They were raised to 12 and then to 48, with only Java's first compiler. The 53 processes took 12 GB, and had five cores for seven minutes and otherwise three.

| | |
|---|---|
| Splits | 168 in eight minutes, all under `verify`'s clients |
| The end | Green after 18 minutes, with 12 groups on every server and the worst word at 1.23x |
| Promises | All held |
| Searches | 2 of 8,654 named a missing server, and none failed |
| The slowest write | 3.2 s on the way to 12 servers, 13 s with 48 on five cores, and 49 s once they had three |

So that run shows right answers, and not the limit of 3 s. The cores were full throughout. The partial searches and the 169 writes of unknown outcome came after the last split, when the two cores were taken away.
[A smaller run](#two-splits-under-load) has the cost of a split with some time to spare.

To trace the partial searches, 37 servers were grown in the same way on three cores, and then squeezed onto two and one. Each of the 12 partial searches had reached its deadline of 30 s, and had named a map that the servers had dropped by then.

| Fault | Now | Test |
|---|---|---|
| A frame that had to start again on a newer map first waited for its slowest server. | It ends at once. | `LateRefusalsTest` |
| A search started again three times at most, which quicker rounds would use up. | It goes on until its deadline. | `RunningSearchTest` |
| The patience for a refused share counted from the frame's start, so a frame that had queued had none. This was found by reading. | It counts from the refusal, unless a member is lost. | `LateRefusalsTest` |

After that, one run from 3 servers to 12 and 37 on four cores had no partial search in 11,042, and every promise held. It was not squeezed, so it does not show what the fixes gain. A search that gets no CPU for 30 s is still partial.

Writes took up to 26 s in that run, and 4 of 7,390 had an unknown outcome. All 103 logged commits of over 3 s waited for the index of one of the three founders. They start with most of the work, but their threads get no more CPU than any others.
The first one's indexer ran for 9 s in all, and waited 137 s for a core. Each server's least headroom is 1/16 of a core, which for 37 comes to over half of the four. Whether a lower one would help was not tried.

A folder of release ed300521, with 12 groups, was grown from 3 servers to 5 in the same way. One server was killed after the second split, and another later came back on its disk from before the upgrade.
The export, tombstones included, was the same before and after. No search was partial and no write was refused. A word was at up to 1.50x for 2 s at the servers' returns, which is a known issue.

## From 3 servers to 300

```sh
bin/scale-sim --servers 3 --per-machine 1 --cores 2 --routers 2 --listings 1500 --searches 2 --writes 5 \
  --grown-to 3,18,72,300 --seconds 2,90,100,10,10,10,10,10,10,10,10
```

Twenty seconds after the last 228 joined, there were 1,536 groups and every server was in some. No search was refused or partial. The run was stopped a minute later, with groups still being evened out,
because a simulated second then took ten real ones. `GroupPlannerTest` takes the same growth to its end, without data.

At first each split was a version of the map, which made 37 a second, and every server reads all the groups for each. Letting up to 32 share a version brought that to 8 or 9 while a round is the main work.
Handovers still made about 35 a second, since each join, retirement and dropped owner was urgent. They now wait for the beat of moves, unless the group cannot take writes without them.
The sender says whether a command can wait, because its timeout depends on that. A split used to time out after 250 ms, and be sent again, while it waited for a beat of 500 ms.

| From 72 servers to 300, with 200 listings on each at first | Before | After |
|---|--:|--:|
| Versions a second, in the first 10 s and the next | 11.6, 26.4 | 2.1, 2.0 |
| Groups after 10 s and 20 s, of 1,152 | 833, 1,152 | 555, 1,021 |
| Write p99 in the second 10 s | 41 ms | 25 ms |

In the run from 3 servers, the last step made writes wait for up to 17 s. Growing from 72 servers to 300 alone showed why: with these 4,500 listings the writes waited for balance, for up to 8 s, and with 15,000 their p99 stayed under 50 ms.
Why so small an index waits so long was not found.

## What is under way at a split

The steps are those of [the manual](../docs/splits.md#how).

Step 4 works on any copy at any position. A server that was away, or returns with an old disk, does steps 1 and 4 when it sees the map. The kept log is dropped, so a member that was behind then needs a whole copy.
A copy with holes gives two [untrusted](../docs/storage.md#a-damaged-store) ones.

| Under way | What happens |
|---|---|
| A write | No leader admits a part that was cut for the whole. If an attempt may have been logged, the router asks each half for its receipt, and sends only what is missing again. |
| A search that names an earlier map | A server answers for the whole if it may answer for both halves. |
| A read by id | It is refused while step 4's batch is written, and tried again. |
| A batch of moves | Each half publishes its own part. |
| A write by query | Its date holds on both halves' clocks. |
| An export | It keeps to the ranges that it began with. Scrolls and `search_after` do not depend on groups. |
| A [rollback](../docs/coordinator.md#when-every-copy-of-a-group-is-old) | Both halves are held to what the whole was known to have committed. |
| Coordinators that [lost the split](../docs/coordinator.md#when-the-coordinators-map-is-old-or-lost) | They take it from the servers. Changes that they made to the whole meanwhile apply to both halves. |

The search index rewrites nothing. A listing's role names the range that it was indexed in, and where a search wants only one half of that, the listing's hash decides. Each server counts both halves' words again from its index.

## Two splits under load

Two groups of 50,000 listings were split under `bench --rate 200 --writes-per-second 50`, with five servers, a router and the client on three cores.
Each member had its halves 60 to 170 ms after the map did. The slowest search took 0.58 s and the slowest write 0.62 s. None was refused, partial or wrong.
