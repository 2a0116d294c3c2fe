# Later writes are lost when every copy comes back from an older disk

Status: partly fixed
Kind: lost data

**Found by** the manual, which admits it.

**Why the writes cannot be kept.** A write is stored only on its group's members. If all of them are put back to before it, its bytes exist nowhere.

**Why the loss cannot always be noticed.** Take two runs that are the same up to a backup. In one, a write is then acknowledged. In the other, none is. After the restore, every disk of the group is the same in both.
If the coordinators have yet to hear of the write, they are the same too, and routers store nothing. No rule can act differently in the two, and the second must go on.
Noticing needs a witness outside the group that syncs something for each write, and the same argument then applies to the group and that witness together.

**What the argument does not cover.** The coordinators [learn of commits](../noticing-rollbacks.md) some seconds later, and notice any rollback past what they know.
A group that goes on from an older copy [searches all of it](orphans-after-rollback.md), a damaged copy that is ahead [stops an older one from winning](three-bad-bytes.md), and an older map [erases nothing](old-map-erases-index.md).

**Test.** `LastCopiesTest.aWriteIsKeptOrMissedAloudWhenEveryDiskIsPutBackToBeforeIt` is expected to fail: it stops the servers at the instant of the write. `RollbackTest` and `DamagedStoresIT` have what is noticed.
