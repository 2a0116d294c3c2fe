# An index that was restored in place had no log

Status: fixed
Kind: lost data

**Found by** a tester of backups. `_log` claimed the new index's writes, and a restore to a later moment succeeded with 200 of 500 listings.

**Cause.** The restored index is a new one, with no snapshot. The deleted one's last round stood for it by name.

**Fix.** Before the index opens, the restore takes a [sequel](../sequels.md), at which its log begins. `_log` names any index that has no log, and a moment at which such an index had the name is [refused](old-snapshot-hides-a-deleted-successor.md).

**Test.** `ShippedLogTest`: `anIndexThatIsRestoredInPlaceIsLogged` and the tests beside it.

**Cost.** Such a restore reads its listings once more before it opens them. It takes feature level 16.
