# A stopped restore was reported as a success

Status: fixed
Kind: wrong answer

**Found by** a tester of backups, who deleted an index during its restore while a client wrote to it. The request and the command both succeeded, with 1 of 40,000 listings.

**Cause.** Both looked only for an open index of that name.

**Fix.** The request keeps the ids that it created, and the command their uuids. Each checks those at the end.

**Test.** `InterruptedRestoreTest`, and `SnapshotsIT` for the command.

**Cost.** None.
