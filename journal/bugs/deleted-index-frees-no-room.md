# Deleting the index that filled the disks frees no room

Status: open
Kind: crash or hang

**Found by** a tester of power cuts and disks. A cluster with a `log_interval` filled disks of 3 GB to 95%. Its index was deleted, and writes were still refused half an hour later.

**Cause, by reading.** `RocksJanitor` compacts only if there is room to rewrite the table files of both column families. Those include the entries that are kept for the log.

**Fix to try.** Drop the files that lie wholly in a deleted range, and compact one family at a time. No attempt has been made.

**Test.** None in the project yet.
