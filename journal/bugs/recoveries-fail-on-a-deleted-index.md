# `GET /_recovery` gave a 404 while any index was being deleted

Status: fixed
Kind: other

**Found by** `SnapshotsIT`, on a busy machine.

**How it showed.** `snapshot restore` stopped with "no such index". It polls that list, so the deletion of any index could stop the command, though not the restore.

**Cause.** The endpoint selects the indexes, waits for the list of jobs, and then looks each index up again.

**Fix.** An index that has gone meanwhile is left out.

**Test.** `InterruptedRestoreTest.theListOfRecoveriesPassesOverAnIndexThatIsBeingDeleted`.

**Cost.** None.
