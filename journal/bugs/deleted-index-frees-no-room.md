# Deleting the index that filled the disks freed no room

Status: fixed
Kind: crash or hang

**Found by** a tester of power cuts and disks. A cluster with a `log_interval` filled disks of 3 GB to 95%. Its index was deleted, and writes were still refused half an hour later.

**Cause.** `RocksJanitor` compacted only if there was room to rewrite the table files of both column families. Those include the entries that are kept for the log, and the deleted rows themselves.

**Fix.** Each family is compacted by itself. If its files would not fit, its live rows are measured, since a compaction writes only those. Dropping whole files was not chosen: that is not ordered with the write-ahead log, and a group's range is used again.

**Test.** `FullStoreTest.aDroppedRangeGivesItsRoomBackThoughTheTablesCouldNotBeRewritten`.

**Cost.** On a full disk, a read of the live rows in the background.
