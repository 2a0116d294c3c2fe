# The scrub missed damage under cached pages

Status: fixed
Kind: lost data

**Found by** a review of what the code assumes of RocksDB and Linux.

**How it showed.** A bit was flipped on the device, under a file that was in the page cache. Round after round passed, so copies could have rotted unseen until a restart.

**Cause.** The scrub used ordinary reads.

**Fix.** It [reads with direct I/O](../rocksdb-assumptions.md#the-scrub-read-the-page-cache). It also no longer calls a blob file damaged for having another compression.

**Test.** `RocksDiskTest.aRoundReadsTheDeviceAndNotThePageCache`, `aBlobFileWithAnotherCompressionIsSound`.
