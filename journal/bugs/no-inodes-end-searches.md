# Disks with no free inodes ended searches, while writes were taken

Status: fixed
Kind: crash or hang

**Found by** a tester of operations.

**How it showed.** Other files took every inode, and health stayed green. Some 1,000 listings later, searches were partial or got 503s.

**Cause.** `DiskSpace` counted only bytes. Writes are appended to an open log, so they went on until the search index needed a new file.

**Fix.** `DiskSpace` counts inodes too, against the same marks. So health, the planner, writes and folds all treat such a disk as full.

**Cost.** One more system call for each reading. `DiskSpace.inodes` is new at level 16. Below that, writes are refused but health does not name the disk.

**Limit.** No inodes are held in reserve, so a server needs a few to start.

**Test.** `FullStoreTest.writesAreRefusedBeforeTheInodesRunOut`.
