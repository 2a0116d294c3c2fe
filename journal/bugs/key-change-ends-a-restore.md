# Rewriting `snapshots.json` ended a restore

Status: fixed
Kind: other

**Found by** a tester of backups, who changed a key during a restore. It failed for good, and said that the snapshot had been deleted.

**Cause.** An empty file was read as the defaults, which name another folder. A half-written one was a 400, which no job outwaits. A router also kept the key with which it had opened a repository.

**Fix.** Only a registration gets a 400. Anywhere else, a file that does not allow the repository is an outage. It is read for each call.

**Test.** `RepositoryOutageTest.aRestoreOutwaitsSettingsThatAreBeingRewritten`.

**Cost.** A small file is read for each file of the repository.
