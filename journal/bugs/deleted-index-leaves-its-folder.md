# A deleted index left its folder until the next start

Status: fixed
Kind: other

**Found by** a warning in one server's log: deleting a dropped index's folder threw `DirectoryNotEmptyException`. No answer or write was affected.

**Cause.** The log was not kept, so this is from reading. Folds were suspected, but a shelf's close waits for every fold, backup and page-in.
The one other writer is `VersionNumbers.note`, which creates the file `statistics` in that folder when a count ends, on another thread. A file that is created there during the deletion gives the same exception.

**Fix.** The folder is renamed before it is emptied, as old copies of the store are. A late note then finds no folder, which it already allowed for.

**Test.** `IndexDeletionTest`, which fails with that exception without the fix.

**Cost.** One rename.

**Not settled.** In [the run of all cases](../the-testers-cases.md), one server logged that it could not delete an index's files. That log was discarded unread, so it is not known whether it ran with the fix, or what the exception was.
