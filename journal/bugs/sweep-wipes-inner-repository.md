# Deleting a snapshot erased a repository in a subfolder

Status: fixed
Kind: lost data

**Found by** a tester of backups, with one repository at `snapshots/weekly` under another.

**Cause.** A sweep took any file, at any depth, with 24 hex digits before its ending.

**Fix.** It takes only whole names that a repository writes, and their drafts. Refusing nested repositories would not do, since the inner one may be another cluster's.

**Test.** `UploadTest.aSweepTakesItsOwnFilesAndDraftsButNoneOfARepositoryInASubfolder`.

**Cost.** None.
