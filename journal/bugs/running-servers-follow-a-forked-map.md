# Running servers followed the steps of a restored map, which was never merged

Status: fixed
Kind: lost data

**Found by** a tester of storage.

**How it showed.** The coordinators went on from a backup while the servers were paused. Afterwards an index was missing on a green cluster, and a server with a new disk erased its listings.

**Cause.** The older map passed the servers' version by marking them down. They then got only its later steps, and `MapGuard` checked only whole maps.

**Fix.** A new leader compares its map with those of a group's members, and merges what they know beyond it (`Vouchers`). Until then it defines no index, so its steps can harm only groups, and a server refuses a step that lowers an epoch.
The erasure had a cause of its own: a group's leader dropped any index that its map lacked. It drops only one whose deletion the map records.

**Test.** `ForkedMapTest.aRunningServerLosesNothingToTheStepsOfAnOlderMap` and `MarksTest`. The tester's script and its control hold.

**Cost.** A comparison for each group that a step changes.
