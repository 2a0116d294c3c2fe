# A copy of a cluster talks to its original, and a server's map can fork

Status: fixed
Kind: other

**Found by** the project's own tests. `EarlierReleasesIT` failed once in about thirty openings, while three runs of it shared a machine.

**How it shows.** The folder of release `2e4dda70` did not open: "server-4 has not joined", and its log ended with "the coordinators' map and this server's have forked". The nodes' logs were not kept, so the cause is inferred from the simulator.

**Cause.** Each run unpacks the same folder, so the clusters have one id and one founding. A run whose ports are taken moves to others, but its map lists the first ports until its servers register.
Its leader asked the servers at those ports, which were another run's, and merged their map. Servers then followed either cluster, and the fork was a true one.
A [staging cluster that is started from production's disks](../../docs/snapshots.md#a-copy-beside-its-original) is in the same place, if it can reach production.

We first suspected the rise from feature level 15, with a late server. But all five servers have kept the coordinators' last map, version 111. We then started that folder's `map.log` in the simulator, with servers that only follow the map:

| Clusters | Seeds | A server's map forked |
|---|---|---|
| One, with servers up to 30 s late, and any node paused for up to 6 s | 1,777 | Never |
| Two, which cannot reach each other | 118 | Never |
| Two, which can | 118 | Twice, in the one that had moved. Once a server also never joined |

One run of the test alone on a machine has no such twin.

**Fix.** A connection's first frame ends with a hash of each coordinator's address, and a node turns away a peer that names none of its own.
Those addresses are fixed for a cluster's life, and two clusters that reach each other cannot both listen on them. 0.3.0 ignores the added bytes, and a peer that sends none is taken.

On real processes, a cluster rolled from 0.3.0 under writes, with one server taken back, and kept all 402 acknowledged writes. A copy of its folder then ran beside it on other ports, and each kept its own indexes.

| Other options | Why not |
|---|---|
| Keep the test off the folder's own ports | It leaves a staging cluster as it is |
| Give a copy a new id | The stores have the id, and an operator would have to remember it |
| Demand the same list of coordinators | A node with one wrong address works today, and would be shut out by an upgrade |

**Test.** `CopiedClusterTest.soDoesOneThatCan`, in which the real first frame decides what the simulator delivers, and `HelloTest`.

**Cost.** Up to 20 bytes for each connection. If all the coordinators are given other addresses, the nodes cannot be restarted one at a time.
It does not help if either cluster runs 0.3.0, or if the copy [keeps the coordinators' names](copy-with-the-same-names-takes-the-map.md) and resolves them to other machines.
