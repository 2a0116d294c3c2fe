# One bad bit on each of three servers took every listing away

Status: fixed
Kind: lost data

**Found by** a tester of disks.

**How it showed.** All three stores were set aside within 0.3 s, and none of 6,000 listings could be read, though each had two sound copies.

**Cause.** One bad record gave up a whole store, and nothing read it again.

**Fix.** `Rescue` copies what passes its checksums into the new store. A group that has as many listings as its state counts is sound. One with fewer has *holes*, and is replaced by a copy if the group has a leader.
If not, `Mending` fills the holes from the other members' rows as of the same position, and the count says when it is whole.
A store that lost synced writes, or holds something that makes no sense, is *doubted*, and starts a group only after `declare-lost`. So does a copy with a listing that no member can read.

RocksDB's Java binding cannot list keys without reading their blobs, so the rescue searches for the next readable key. With doubling steps alone it skipped two sound listings among 20 bad ones.
The first version left a store whose own map was unreadable looking like one of an earlier release, which its cluster refused for good. Such a store now takes any founding.

**Logs and stores that cannot be opened.** At first nothing was read past a log's first bad record, or from a store whose manifest or table footer was damaged.
`RocksScraps` reads those files without RocksDB, and gives every row that passes its checksum. Nothing can show that such rows are complete, so they are kept apart as *spares*.
The members of a group that is down pool them, and after `declare-lost` the copy that goes on takes the newest version of each listing. That needs no order and no common log, because tombstones are never forgotten.
They pool before the declaration, since the last holder is stopped at the moment when the group goes on.

Piecing the three logs together entry by entry was considered and dropped: a write whose entry is bad everywhere is usually still there as a row, and a store with no manifest has no log to piece.
The first reader of table files skipped whatever looked like a block, and so an index could swallow the one block that confirmed the checksums' salt.

**What it cannot do.** A checksum covers a log record of up to 32 KiB, or a block of 4 KiB, so a bad bit costs its neighbours on that member, and the rest of its batch of writes. Each member has a recent write twice.
That loses nothing that another member has: a copy with a bad log record is doubted, and so is replaced by a sound one, or pools with the others.
Whether anything is lost cannot be known, so the group waits for the operator.

**Test.** `RescueTest` on real files, `MendingTest` in the simulator, and `DamagedStoresIT.damageToEveryStoreCostsNoListingThatAnyFileHas` on real processes. About 90 bad bits on each of three servers lost none of 3,000 listings.

**Cost.** A damaged server reads its whole store two or three times, and writes it once, before it joins. In return, only the damaged groups are copied.
The store has one more kind of row, only in flawed copies, and `ReadPage` one more field. The readers depend on RocksDB's file formats, which `RescueTest` holds them to.
