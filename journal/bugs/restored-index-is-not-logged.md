# An index that was restored in place has no log

Status: partly fixed
Kind: lost data

**Found by** a tester of backups. `_log` claimed the new index's writes, and a restore to a later moment succeeded with 200 of 500 listings.

**Cause.** The restored index is a new one, with no snapshot. The deleted one's last round stood for it by name.

**Fix.** `_log` names the indexes that have no log, and such a moment is refused while the new index exists. **What is left:** its log begins only with its own first snapshot.

**Test.** `ShippedLogTest.aDeletedIndexIsNotTakenForTheNextOfItsName`. `anIndexThatIsRestoredInPlaceIsLogged` is the known bug.

**Cost.** None.
