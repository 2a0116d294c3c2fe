# Rolling upgrades

**The problem.** Nodes demanded equal wire versions, so every release so far stopped the whole cluster. Tags hashed whole class names, so moving a class changed the protocol, and an old reader misread an added field in silence.

| Option | For | Against |
|---|---|---|
| Numbered fields that readers can skip, as in Protocol Buffers | No coordination | A tag on every field of the search path. An old node that passes a map on drops the new fields, so maps diverge. |
| Each connection uses the lower of its two ends' levels | No coordinator is involved | The same loss through an old node, and no moment from which a feature is safe to use |
| One level in the map, which each node reads from its own map | As in Kafka | A node can get a new field before the map that allows it, and pass it on without |
| **One level in the map, spread by the frames themselves** | Whoever has read a field can write it. Only coordinators read the entry. | One byte a frame |

**A wrong guess.** At first any frame of a higher level was to raise its reader. Then one node started from two releases ahead would have raised the cluster, and ended every old node. So a frame says whether
its level comes from the coordinators.

A frame that is too old to read [gets an empty answer](bugs/restarted-node-never-learns-the-level.md), which raises its sender.

Tags stay hashes of names, since annotating some 200 records would say nothing new. They now leave out the package, `@Tag` overrides one, and a test pins them. One pair clashed.

**Tried.** `bin/try-upgrade` took six servers, three coordinators and two routers from level 15 to a build at 16, which added a field to the envelope of every call. One server went back and forth. It ran twice, and the level rose only after the last router.
`verify` found no violation but the known excess at a server's return. In the second run, of 67,574 searches and 25,563 writes, every failure was of a request to the router that was being restarted: 4,133 refused connections, and 12 503s as it stopped.
`verify` keeps sending to a stopped router, where the official clients try another. No outcome was unknown.

**Not tried:** a level that changes a stored format or a packed layout.
