# Deleting one index failed a whole snapshot

Status: fixed
Kind: other

**Found by** a tester of backups, who deleted an old index during a snapshot of all.

**Cause.** A manifest had to have every index that its snapshot had begun with.

**Fix.** The index is left out, and the snapshot is `PARTIAL`. It is no `SUCCESS`, since the index may have been replaced by one that began too late to be in it, and a script would then delete the last backup of those listings. One with no index left still fails. Refusing the deletion, as OpenSearch does, would have broken programs that work today.

**Test.** `BackupsBesideClientsTest.anIndexThatIsDeletedDuringASnapshotLeavesTheOthersInIt`.

**Cost.** No format changes: the end file names the indexes where a failed one has its reason. It takes feature level 16.
