# Edits and deletes freed no disk

Status: fixed
Kind: other

**Found by** a review of what the code assumes of RocksDB.

**How it showed.** After 80% of 600,000 listings were deleted, their blob files were as large as before. Edits made them 70% larger.

**Cause.** RocksDB counts a blob as garbage only once a compaction drops its key, and there were too few keys for one.

**Fix.** The janitor [counts the replaced bytes, and compacts the keys](../rocksdb-assumptions.md#garbage-is-counted-only-after-a-compaction).

**Test.** `GarbageTest`.
