# Busy cores stopped a server's writes for 10 s or more

Status: fixed
Kind: crash or hang

**Found by** a review of what the code assumes of RocksDB.

**How it showed.** One store beside two busy threads took 6,000 rows a second. Write p99 was over 20 s, and only RocksDB's own log said why.

**Cause.** Flushes and compactions ran at nice 10, and RocksDB stops or throttles writes when either is behind.

**Fix.** [Only compactions into the last level give way](../rocksdb-assumptions.md#flushes-and-short-compactions-cannot-wait). The time that writes wait is a metric, with an alert.

**Test.** `RocksDiskTest.onlyTheCompactionsThatNoWriteWaitsForGiveWay`.
