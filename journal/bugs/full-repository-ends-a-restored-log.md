# A restore in place on a full repository ended the index's log

Status: fixed
Kind: lost data

**Found by** a tester of the operator's tools. The repository took no writes for the last 30 s of a restore. Health was green, and a later `latest` gave 200 of 499 listings.

**Cause.** The restore gave up its [sequel](../sequels.md), and nothing tried again. No sequel was taken during an upgrade either, or in a second repository that logged the name.

**Fix.** In all three cases the restore leaves a job, which takes the sequel when it can. Health says why it waits. A deleted index's listings are held for it, and `latest` waits for it.

**Test.** `RestoreInPlaceTest.aRepositoryThatMissedARestoreLogsItsIndexOnceItCan`.

**Cost.** Moments between the restore and a late sequel are refused. A second repository gets an upload after each restore in place. An index that is deleted again before an upgrade ends still has no log.
