# A write during a restore took the name of its alias

Status: fixed
Kind: wrong answer

**Found by** a tester of backups, whose client went on writing through an alias. That created an index of the alias's name, so the restored index never got it, and searches through it found only the new listings.

**Cause.** An index gets its aliases when it opens. Until then their names were free.

**Fix.** Such a name gets the same 503 as the index's own, and no index can be created under it.

**Test.** `BackupsBesideClientsTest.aWriteDuringARestoreDoesNotTakeTheNameOfItsAlias`.

**Cost.** None.
