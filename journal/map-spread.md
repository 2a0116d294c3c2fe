# Getting the map to 2,000 servers

An eviction must reach its group within a fraction of a second, and no node's traffic may grow in step
with the cluster. The figures are from the simulator; docs/simulation.md has the current ones.

## Watchers, not a fixed tree

In a fixed tree by server id, a dead parent cuts off its subtree until the map says that it is dead,
and that news must travel through the same tree. So each node chooses two parents at random from the
level above, renews its watch every second and replaces a silent one. Heartbeats between neighbours
carry the version as a third path. The price is that every delta arrives twice. The fixed tree was not
built. Versions share all but the changed chunks of their lists, so keeping five seconds of them is
cheap, and a group whose only change is its next generation costs a few bytes in a delta.

## Roots that watched each other

While the coordinators were silent, the first 16 servers fell back on other servers. Those answered, so nothing but the
random rotation, once a minute for each upstream, brought a root back. In a small cluster every server could end up
without a coordinator. Now a root's first upstream goes back to a coordinator as soon as the fallback has answered (`6eab802`).

The same rule for every server was tried. It keeps one of two upstreams on servers that are dead. With the first 40 of 300 lost, and no heartbeats to carry the
version, a change reached everyone in 16.3 to 22.3 s over 20 seeds, against 14.3 to 19.3 s.

## What grew with the cluster

The steady state was flat from the first run. The guess that this was the part that mattered was wrong.

| At 2,000 servers | First version (`a7d887a`) | After (`8930e43`) |
|---|---|---|
| Busiest coordinator at the first start | 492 MB/s for 0.5 s | 55 MB/s for 0.8 s |
| Leader during moves | 2,877 messages/s with 2,001 peers | 601 with 549 |
| Leader during a repair | 969 kB/s | 230 kB/s |

- A node without a map watched a coordinator, so the layout was pushed to all 2,000. Such a node now
  only polls. That moved the flood to the first server to register, which then sent 302 MB/s at 1,000
  servers. So a feed now takes 64 watchers, has a budget for pulls, and refers the rest onwards.
- That first server still heard from every node, since one that had a map but no place in it watched any
  server in it. Until the layout such a node now keeps to the coordinators. At 1,000 servers, the busiest
  server's peers at the start fell from 1,028 to 98.
- Every server sent its own publications. One in 32 now gathers them.
- A delta of up to 256 groups was pushed to each server in it, which is quadratic. The limit is 32.

Later, publications were gathered by range, so by about the root of the cluster, and routine probes
went [through the relays](connections.md).

## What a version costs

Every node gets every delta, though one group's new generation matters to three servers. Sending each
only its own groups was not built. A search names one version for all servers, a relay needs every
group of its range and their covers, and any node may have to hand the map on. Instead a delta became
cheap.

| At 2,000 servers | Before | After |
|---|---|---|
| Busiest server while every group moves, kB/s (a bit for each group, in place of its number) | 172 | 108 |
| Finding a server's own groups after a change to ten, µs | 230 | 6 |
| The same after a change to all 8,000 | 193 | 291 |

Applying those two deltas takes 8 and 294 µs. Of the 108 kB/s, 56 are there without moves.

## Grace for a group's last copy

The design gives such a group no grace. On about 100 real servers, the first searches after a load
saturated the CPUs, healthy servers missed heartbeats, and groups left with one copy were given new
members at once. The copies and 1.7M moves fed the overload for three to four minutes. Now a server
that refuses connections still gets no grace, one that is only silent gets 10 s, and one that returns
before its replacement has a copy is kept. The simulator has no notion of CPU, so it could not have
found this, and that run has not been repeated with the change.

## A group of one

Growing a small group first counted as a change that can wait, behind the handover of a lost member's
share. But a group of one can commit no moves. The simulator found it stuck in 17 of 1,000 seeds.

## What a version costs a node

While listings move, half of all generations rise with each version. Every node made a new record for each of those groups, and
each part that follows its own groups then compared them all. Generations now sit in one array beside the groups, and a record is
made only for a group that is looked at. This is the CPU of one thread for one such version, with three followers of a server's groups,
in a warm loop on a shared machine.

| Servers | Before | After |
|---|---|---|
| 48 | 39 µs | 8 µs |
| 2,000 | 1,480 µs | 86 µs |

What is left is copying the array and reading the bits, which is 0.02% of a core at two versions a second. A node also listed all live
servers every second to find its place in the tree, and now does so only when a server has changed. The leading coordinator likewise no longer
plans members afresh for a version that only raised generations.
