# A checkpoint kept the last copy out of the cluster

Status: fixed
Kind: crash or hang

**Found by** a tester of [returning servers](../returning-servers-keep-a-checkpoint.md).

**How it showed.** `records` was a file system of its own, larger than the room in `data`. Both holders were declared lost and one returned. It never joined, and every group stayed down. No release has this bug.

**Cause.** RocksDB copies the files that it cannot link to, and the server joins only once it has its checkpoint.

**Fix.** If `data` cannot link to the store's files, the checkpoint is made inside `records`.

**Test.** `LeftoversTest.aStoreOnItsOwnFileSystemNeedsNoRoomInTheDataFolder`.

**Cost.** None. A file system with no hard links still needs room for a copy.
