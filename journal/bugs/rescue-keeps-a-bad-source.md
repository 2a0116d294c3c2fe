# A rescue kept the source that its store was condemned for

Status: fixed
Kind: crash or hang

**Found by** reading what a rescue does with a compressed row. No release had it.

**How it showed.** Only in a test. A row whose source does not decompress to its checksum, as after a bit flips in memory before RocksDB has the row, condemns the store when it is read. The rescued store had the same row and counted as whole, so nothing mended it, and the next read condemned that store too.

**Cause.** A rescue checked only that the row's dictionary was there, and copied the compressed bytes unread.

**Fix.** A rescue decompresses each source, in listings and in log entries. One that fails is a hole, which the other copies mend.

**Test.** `CompressionTest.aRescueLeavesOutASourceThatDoesNotDecompress`.
