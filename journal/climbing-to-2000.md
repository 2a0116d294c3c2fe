# Climbing to 2,000 servers

The aim was 2,000 servers on 500 machines, with the bottleneck fixed at each size on the way. The
machines were virtual, with two cores, and there was enough machine time for about a quarter of an hour
at full size. That run has [its own page](two-thousand-servers.md). All runs had TLS and 20,000 listings a server.

## Cold JVMs

The first load, of 72 servers at four a machine, ran at about 25 listings a second for each server, and a
bulk took 14 s. After three minutes the optimizing compiler still had 45 to 60% of the servers' CPU.

The machines differed too much to compare options between them, so each machine ran four servers with
four sets of options. The figures are cores a server, over 41 machines, at `a0b3e30`.

| Options | Loading | 5 writes/s | 20 writes/s, overloaded |
|---|---|---|---|
| G1, less inlining | 0.259 | 0.173 | 0.248 |
| Serial collector, less inlining | 0.250 | 0.158 | 0.232 |
| Serial collector, very little inlining | 0.236 | 0.145 | 0.228 |
| Serial collector, no optimizing compiler | 0.213 | 0.139 | 0.229 |

An earlier trial of the same kind put less inlining about a quarter below the default options over the
first three minutes. Optimizing only the kernel's package loaded as cheaply, but then fell behind.

The full run therefore did without the optimizing compiler. That suits a life of minutes on half a core,
and not a real server, so the defaults did not change. It also caps the search rate: 12 servers at four a
machine answered about 570 a second at most.

## The slowest machine sets the pace

A bulk touches hundreds of servers and a search touches all. During loads, most machines were 30 to 60%
busy while two were saturated. The time to start six JVMs picked out those machines well enough: it ran from
1.2 to 5.9 s over 552 of them. The full run left out the slowest tenth.

In the product, this led to [covering servers that cannot keep up](slow-servers.md).

## Writes have a high fixed cost

A quiet server used 0.04 cores. Five writes a second took it to 0.14, and 20 to about 0.22. The profile was
flat: network 22%, replication 15 to 18%, indexing 10 to 17%, merges up to 10%. The machine's tunnel and
kernel added another 0.35 cores. So four servers leave a 2-core machine little for searches, and latency
is mostly the wait for a core.

| Servers | A machine | Commit | Optimizing compiler | Highest rate tried with p99 under 100 ms, at 20 writes/s a server |
|---|---|---|---|---|
| 12 | 2 | `474e513` | Yes | 1,600 a second (59 ms) |
| 36 | 2 | `1fbe14e` | Yes | 200 flat (80 ms); 100 with relays (70 ms) |
| 48 | 2 | `a0b3e30` | Yes | 100 flat (64 ms) |
| 72 | 4 | `474e513` | Mixed | None: 264 ms at 20 a second |
| 12 | 4 | `346cc23` | No | None: 150 ms at 10 a second |

At two a machine, the same machine time would have bought 1,000 servers with a fair latency. The run used
four, knowing that it would miss on speed, because nothing else could show whether the map, the tree, the
statistics and the relays work at 2,000. They did, and the busiest coordinator used 0.3 cores at most.

The rate at p99 of 100 ms fell from 1,600 to 100 between 12 and 48 servers, with the mean CPU well short of
full. The larger clusters had more chances of a slow machine, more routers and less time to warm up. Those
causes were not told apart.

## Relays collapsed

At 164 servers, 30 searches a second timed out with a third of the CPU idle. That was a livelock, and
[the relays' page](relays.md#two-faults-that-only-busy-machines-showed) has it. The simulated searches had met
slow and frozen servers, but never many that each stalled for a moment.

## The rebuild starves searches

This was the next bottleneck. [Yielding](yielding.md) came of it, and has not run at this size.

| | 48 servers, 2 a machine, 4 lost | 2,000 servers, 4 a machine, 20 lost |
|---|---|---|
| The minute after the loss | All searches complete | All searches complete |
| Listings moved | 84,000 in about 35 s | 400,000, most in 20 s |
| Searches meanwhile | Complete; up to 2 s | 240 timed out at 10 s |
| Writes meanwhile | Up to 9 s | Up to 17 s |

Moves are paced only by how fast the members index them, so they take all the CPU that the lost servers'
neighbours have. The mean over all servers rose only from 0.17 to 0.21 cores, but every search needs those
neighbours. The rehearsal showed this, and the pace was left alone. Moves and copies should give way when
a server's searches are late.

## Mistakes in measuring

- The first comparison of relays and flat ran relays first, on colder servers, and showed them costing 70%
  more CPU. Run again afterwards, they cost the same.
- At 50 words a listing, only 3,650 words reached the floor for tracking. 80 words gave all 5,000.
- At full size, the step of 40,000 writes a second came straight after an overloaded one. The clients
  started up to 26 s apart, and `bench merge` still added them up to 39,929 a second. `bin/scale report`
  now prints when each step began. There was no machine time to run it again.
- In the rehearsal, `verify`'s own new word reached 1.73x for two seconds while the cluster was green. At
  2,000 servers that word is too rare to be tracked, so the full run did not test this.
