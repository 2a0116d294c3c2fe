# A clone turned a successful snapshot into a failed one

Status: fixed
Kind: lost data

**Found by** a tester of backups.

**How it showed.** A clone was made during a snapshot. The original's snapshot succeeded, and seconds later had failed for good.

**Cause.** The clone's map had the same job, which failed and wrote its end over the original's.

**Fix.** A cluster that has lost its branch writes no end, and the first end stands.

`253de182` let a success replace a failure. A sweep between the two would have deleted the layers of a snapshot that then succeeded.

**Test.** `LogBesideACopyTest.aCopyWritesNoEndToTheSnapshotThatItsOriginalIsTaking`, `ArchiveTest`.
