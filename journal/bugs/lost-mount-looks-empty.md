# A lost mount was taken for an empty repository

Status: fixed
Kind: lost data

**Found by** testers of backups and of upgrades (as `lost-mount-stops-log-unseen`), who left an empty mount point for 3 to 30 s. The log stopped with no reason and no alert, an index that was deleted meanwhile never had its last writes shipped, and a running restore failed for good.

**Cause.** `FolderBlobs` listed a missing folder as empty, read its files as absent, and made it again to write.

**Fix.** A folder's first use makes `snapshots/`, and the map notes that. Every call fails unless it is there before and after. A marker file was not chosen, since the repositories of `2e4dda70` have none.

**Test.** `RepositoryOutageTest`.

**Cost.** One or two more system calls for each file. A folder that was emptied on purpose must be registered anew. One that `2e4dda70` registered must be mounted at its first use after the upgrade, since an unused one looks the same as a lost one.
