# A copy of a cluster that keeps the coordinators' names takes its original's map

Status: open
Kind: wrong answer

**Found by** a review of the fix for [a copy that talks to its original](copy-talks-to-its-original.md).

**How it shows.** A copy is started from a cluster's disks. It keeps the coordinators' names and resolves them to its own machines, while the servers' addresses in its map still reach the original's servers.
Its coordinators then take the original's map from those servers, and the two maps can mix or fork. A copy that resolves the servers' names to its own machines too never reaches the original. The same happens with any names if either cluster runs 0.3.0.

**Cause.** Nodes tell a copy only by the names of its coordinators.

**Why no fix is whole.** Say that the original's servers cannot reach their coordinators, and compare two runs:

1. An operator starts a copy's coordinators from a backup, on other machines under the same names.
2. The coordinators have been lost, and the operator [puts them back](../../docs/coordinator.md#when-the-coordinators-map-is-old-or-lost) in just that way. The servers still resolve the names to the old machines.

Every node has the same bytes and gets the same messages in both. In the second the coordinators must take the servers' map, or they would undo acknowledged changes. So they take it in the first.
This covers only an original whose coordinators are out of reach. It does not show that the usual case has no fix.

**What could fix the usual case.** While the original's coordinators run and are in reach, the runs do differ. The bug is open there because no fix has been built. We weighed these on paper only:

| Option | Drawback |
|---|---|
| Compare the IP addresses to which the names resolve | They differ within a sound cluster behind NAT, or where a machine resolves its own name to loopback. An upgrade would shut such nodes out. |
| Turn away a peer whose [files are copies](copy-supplies-a-third-clusters-restore.md) | A node that is put back from a backup must be let in. |
| Dial the name that a peer gives, and turn it away if another process answers | It seems sound, but stops only the copy's coordinators. Its servers and routers have addresses of their own, and fetch maps from peers too. |
| Have every node name a running coordinator's process, and ask its own coordinators about it | It seems sound too, and is the one to try. Every connection would wait for a coordinator, and needs a reply to its first frame, which has none today. |

**Test.** `CopiedClusterTest.soDoesOneThatKeepsTheCoordinatorsNames` is expected to fail.
