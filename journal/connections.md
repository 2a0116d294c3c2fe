# Connections in a large cluster

A router wrote to every group's leader and read hits from them, so it held two connections to every
server. The leading coordinator probed every server in turn, and held one to each. The goal is that no
node's connections grow in step with the cluster.

## Directly, or through the relays

Both are in the product, chosen by `evenkeel.directServers`. These figures are from the simulator at
`c586e99`, after 20 s of light load, at the node of each kind with the most. The direct router was still
meeting new servers, and would have met them all.

| Servers | Router's peers, direct | Forwarded | Coordinator's peers, direct | Forwarded | Server's messages/s, direct | Forwarded |
|---|---|---|---|---|---|---|
| 100 | 101 | 22 | 102 | 49 | 644 | 681 |
| 500 | 451 | 47 | 502 | 89 | 770 | 779 |
| 2,000 | 977 | 90 | 2,002 | 180 | 982 | 1,343 |

The price was measured with real sockets and TLS: a router and 256 stand-in servers in one process, on
two busy cores, with replies of 3 kB. Each figure is the network threads' CPU over 40,000 reads, in two
runs after a warm-up.

| Reads at a time | Direct, µs a read | Forwarded | Direct, median ms | Forwarded |
|---|---|---|---|---|
| 10 | 77, 90 | 149, 157 | 0.63, 0.71 | 1.01, 1.19 |
| 100 | 70, 77 | 100, 114 | 8.0, 8.8 | 8.2, 9.8 |

So ten hits cost about 0.65 ms more. If a search costs each server 50 µs, that is a fifth more at 65
servers, 5% at 256 and under 1% at 2,000. Forwarding first began where relays do, at 64 servers
(`2e73d65`). That was wrong: it is dearest just where a connection to every server does no harm. It now
begins above 256. Forwarding is never the faster of the two. It buys a bound, and links that are always warm.

## Choices within it

- **The forwarder is the router's relay.** Spreading the duty over a whole range would even out the
  work, but every server would then connect to all of its range.
- **No batches of its own.** Messages for one relay that are sent together already share a TLS record
  and a system call. That is why the price halves at 100 reads.
- **The way back is in the sender's address.** A table on each server, from router to last forwarder, was
  the first idea. But a router also asks a server directly when it replaces a frozen relay, and the table
  would have sent that answer through the frozen one.
- **No resending.** Replication already allows for messages that are lost, repeated or late. A write
  expires on its leader's clock, from a reading that a second hop only makes older, so it can only expire
  sooner. A third of the fault simulator's seeds forward, and 3,000 seeds passed.
- **Covers stay direct.** Through forwarders a relay would have fewer peers, but when 20 servers die most
  searches would have a cover behind a dead forwarder, and would wait twice. This was not built.
- **Only routine probes are forwarded.** A server is marked down, and loses its grace, only on direct ones.

## The start of the whole cluster

Every server dials a coordinator when it starts, since it knows no other address. So the number of dials must grow with the cluster, and only the number that are open
at once could be bounded. Three ways were weighed. We later built the random wait, at 2.5 ms for each server over 64. It holds first dials to about 400 a
second at any size (`MapSpreadTest`), and spreads the recoveries over the same time. Its price is that a lone restart among 2,000 servers
waits 2.4 s on average, while its neighbours cover it. It has not been measured on real machines.

| Way | Against it |
|---|---|
| Close a connection once its server has registered | Servers that start together, or before a coordinator leads, are still all connected together. |
| Also wait at random before the first dial, for longer in a larger cluster | A lone restart would wait too. After a power cut, every group's recovery is proposed straight to the leader once its last holder is back, so the peak would only move. |
| Cap a coordinator's connections, and close the oldest | Waiting servers would dial again four times a second. Each handshake takes milliseconds of the thread that carries Raft's heartbeats, and an eviction could be shut out. |

A real bound needs registrations and recoveries to go through relays, which at a start are not there yet. Three coordinators with two cores each have started 2,000 real servers as it is.

A full restart also crowds a few servers. A coordinator sends ten maps a second and refers everyone else to those ten. At 1,000 simulated servers, the busiest
had 368 peers, of which 259 had come to fetch the map.

## What 200 real servers showed

The simulator had no complaint at this size. The first run of 200 processes with TLS, on 18 shared cores,
never became usable: the groups' layout opened 9,000 connections at once, on the threads that also carry
heartbeats.

| Network threads' CPU | JDK's TLS | BoringSSL | No TLS |
|---|---|---|---|
| A new connection, both ends, ms | 26 | 5.7 | 4.2 |
| The same without the optimizing compiler | 28 | 9.0 | 3.6 |
| A message of 8 kB, µs | 85 | 95 | 56 |
| The same without the optimizing compiler | 931 | 143 | 85 |

These are from 99 connections and 6,000 messages in a fresh process on busy cores, so they are rough. Once
compiled, the JDK is as good. But a node makes its connections when it is cold.

Three more faults came from that run, or from reading the code with it in mind:

- When every server was slow, every owner looked silent. Routers went through all of a range's servers as
  relays, and each dialled all the range's neighbours. Connections doubled, to 206 a server. Now nobody is
  suspected for a second unless half of the frame has been answered, and further relays come last.
- When one end closed an idle connection, the other reported it unreachable, and failed the calls on the
  second connection too.
- Host names were looked up on the network's thread.

| Run of 200 servers | Cores | Evictions logged | Outcome |
|---|---|---|---|
| JDK's TLS (`3de0f46`) | 18, shared | 11,124 | 4,000 listings loaded in 69 s. No search was measured. |
| BoringSSL (`f98ce66`) | 18, shared | 1,987 | 12,000 loaded in 61 s, and the load was cut short. No search was measured. |
| The same, with patience (`187675f`) | 32, shared | 37, and 39 after two were killed | 20,000 loaded in 26 s. Searches ran, as below. |

The third run had more cores too, so it does not show what the patience was worth. Its first searches,
on cold servers, still saturated the machine for 20 s, and the forwarding router reached 263 connections
before it fell back to 65. The direct one kept 403. Between the two, in two runs each, the searches'
medians were 77 and 58 ms against 63 and 66, which is noise.

That run had 20,000 listings of 40 words, 10 searches and 100 writes a second, and no optimizing compiler.
The cluster was up in 46 s. Its servers took 18 or 19 cores and up to 40 GB, so the times show only a
crowded machine.

| Part of the third run | Searches | Failed or incomplete | Wrong | p99 ms |
|---|---|---|---|---|
| The first 20 s, cold | 205 | 130 timed out | 0 | 16,433 |
| Four runs of 15 s | 184 each | 0 | 0 | 200 to 258 |
| 22 s in which two relays were killed | 260 | 0 | 0 | 410 |

The counts include each run's warm-up. The slowest write at the kill took 1.9 s.

## Peers and growing costs at 2,000 servers

| Node | Talks to | At 2,000 servers |
|---|---|---|
| Server | Its neighbours, its place in the map's tree and the [tree](../docs/architecture.md#packages) of questions, and its range's relays | About 35, by counting |
| Relay | The same, its range, and some of the routers | Up to about 160 |
| Router | Every server, up to 256. Above that, two relays in each range. | About 90 |
| Leading coordinator | Those relays, the map's top level, and one server in each range while listings move | 100 to 160 |

| What | How much at 2,000 servers |
|---|---|
| Every node holds the whole map. | 2.8 MB of heap, and 0.4 MB to send to a node that starts |
| Every node gets every change of the map. | One bit for each group twice a second while listings move, at 0.1 ms of CPU each time, and more during a repair |
| At a first start or a full restart, every server dials the coordinators to get the map and register, about 400 a second. [Why](#the-start-of-the-whole-cluster). | Up to 2,052 peers on each coordinator, until their connections have been idle for a minute |
| At a full restart, a coordinator refers most of them to the few servers that it has just given the map. | Several hundred peers on each of those, for as long |
| After a loss, the neighbours of the lost servers talk to the leading coordinator. | About 500 servers for 20 lost |
| A relay connects to whichever server covers or hedges for one of its range. | Up to 24 for each late server |
| A router asks directly for the shares that its relays leave out. | Three peers for each group that cannot be answered, and a whole range if its relay is cut off |
| A relay serves a quarter of the routers, for each range that it relays. | About 13 of 50 for each range |
| Each router polls one of four relays for term statistics, and fetches each version from it. | Up to two requests a second for each router |
| A router asks the first server itself for a refresh, its first statistics, a change of mapping or a balance report. | One peer for each router that has done so in the last minute |
| A router asks every coordinator how it is, when a client asks for health or status. | The same, on each coordinator |
