# A server that started on a full disk exited

Status: fixed
Kind: crash or hang

**Found by** a tester of storage.

**How it showed.** It exited with status 1, and so did not rejoin when there was room.

**Cause.** The first opening of the store was outside the loop that retries.

**Fix.** It enters that loop, unless the store is refused: locked, not permitted, or of another server, cluster or format.
`data/` and `records/` are also synced in their parents when they are made. That was a lead from reading. `RocksDiskTest.aNewStoresFoldersAreSyncedInTheirParents` watches the syncs.
A coordinator's folder had the same gap at `--new-cluster`.

**Test.** `DamagedStoresIT.aServerThatCannotOpenItsStoreAtFirstKeepsTrying`. The case failed on d0e3946.

**Cost.** `start` reports such a server as started. Its log and the cluster's health show that it is not serving.
