# A lost mount is taken for an empty repository

Status: open
Kind: lost data

**Found by** testers of backups and of upgrades, who left an empty mount point for 3 to 30 s. The log stopped with no reason and no alert, an index that was deleted meanwhile never had its last writes shipped, and a running restore failed for good.

**Cause.** `FolderBlobs` lists a missing folder as empty, reads its files as absent, and makes it again to write.

**Proposed fix, not tried.** Registering makes `snapshots/`, which no release deletes. Every call fails unless that folder is there before and after, and no write makes it. Registering the same location again must not make it either. A repository that `2e4dda70` registered and never used lacks the folder, so the map must note which locations have had it.

**Test.** `BackupGapsTest`, marked as a known bug.
