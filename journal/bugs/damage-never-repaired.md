# A store with an unreadable sector, or on its own mount point, was never repaired

Status: fixed
Kind: crash or hang

**Found by** a tester of disks. That `isDamage` matched English text was read in the code.

**How it showed.** With EIO on one file, the server reopened the same store for ever. When `records` was a mount point, setting it aside failed with "Device or resource busy".

**Cause.** Only a checksum's failure or the words "No such file" counted as damage, and the folder itself was renamed.

**Fix.** A read that fails in two runs, with no sound round of the files between them, is damage, unless permissions explain it. A file is missing if the error names it and it is not there.
A folder that cannot be renamed, or is a link, has its files copied out and is emptied.
At first that copy ended at a file's first bad sector, as a tester of storage read in the code. It goes on past one, and `RescueTest.aCopyOfAFileLacksOnlyItsBadSector` shows it.

**Test.** `RescueTest.aReadThatFailsAgainAfterReopeningIsDamage` and `aFolderThatCannotBeRenamedIsEmptiedAndKeepsItsPlace`. The case failed on d0e3946.

**Cost.** When `records` is a mount point or a link, the disk of `data/` needs room for the damaged store.
