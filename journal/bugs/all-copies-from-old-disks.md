# Later writes are lost when every copy comes back from an older disk

Status: no fix is possible
Kind: lost data

**Found by** the manual, which admits it.

**Why the writes cannot be kept.** A write is stored only on its group's members. If all of them are put back to before it, its bytes exist nowhere.

**Why the loss cannot always be noticed.** Take two runs that are the same up to a backup. In one, a write is then acknowledged. In the other, none is. After the restore, every disk of the group is the same in both.
A write need not change the map, so the coordinators are the same too, and routers store nothing. No rule can act differently in the two, and the second must go on.
Noticing needs a witness outside the group that syncs something for each write, and the same argument then applies to the group and that witness together.

**What the argument does not cover.** Some such losses leave a trace: the map's epoch or generation can be ahead of every log. But that also happens without loss, when a group stops just after the map changed, so it proves nothing by itself and is not used.
What can be done is done elsewhere. A group that goes on from an older copy [searches all of it](orphans-after-rollback.md), a damaged copy that is ahead [stops an older one from winning](three-bad-bytes.md), and an older map [erases nothing](old-map-erases-index.md).

**Test.** `LastCopiesTest.aWriteIsKeptOrMissedAloudWhenEveryDiskIsPutBackToBeforeIt`.
