# One bad bit on each of three servers took every listing away

Status: partly fixed
Kind: lost data

**Found by** a tester of disks.

**How it showed.** All three stores were set aside within 0.3 s, and none of 6,000 listings could be read, though each had two sound copies.

**Cause.** One bad record gave up a whole store, and nothing read it again.

**Fix.** `Rescue` copies what passes its checksums into the new store. A group that has as many listings as its state counts is sound. One with fewer has *holes*, and is replaced by a copy if the group has a leader.
If not, `Mending` fills the holes from the other members' rows as of the same position, and the count says when it is whole.
A store that lost synced writes, or holds something that makes no sense, is *doubted*, and starts a group only after `declare-lost`. So does a copy with a listing that no member can read.

RocksDB's Java binding cannot list keys without reading their blobs, so the rescue searches for the next readable key. With doubling steps alone it skipped two sound listings among 20 bad ones.
The first version left a store whose own map was unreadable looking like one of an earlier release, which its cluster refused for good. Such a store now takes any founding.

**What is left.** A store whose manifest, or the end of a table file, is damaged cannot be opened, so nothing is read from it. If all three write-ahead logs are damaged, the longest readable one wins after `declare-lost`, and entries after its damage are not pieced together from the others.
Those writes may have a sound copy, so this part is open. Skipping bad records would give each store a different gap, with nothing to show that their union is complete. It was not tried.

**Test.** `RescueTest` on real files, and `MendingTest` in the simulator. `RescueTest.soundWritesAfterABadRecordInTheLogAreReadBack` shows what is open. On real processes, about 90 bad bits on each of three servers lost none of 3,000 listings.

**Cost.** A damaged server reads and writes its whole store before it joins. In return, only the damaged groups are copied.

These tests were not all run without the fix.
