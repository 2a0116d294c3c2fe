# A `_cleanup` or a delete failed a snapshot that was beginning

Status: fixed
Kind: other

**Found by** an independent check on real processes.

**How it showed.** On a busy machine with `_cleanup` in a loop, 2 of 14 snapshots were a 500 with `NoSuchFileException`.

**Cause.** The sweep took the draft of the start file for one that a crash had left.

**Fix.** A folder's write begins again if its draft or its folder vanishes.

**Test.** `BlobsTest.aWriteOutlastsTheSweepingOfItsDraft`.
