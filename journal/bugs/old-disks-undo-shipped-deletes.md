# After a return to old disks, `latest` undoes shipped deletes and edits

Status: open
Kind: lost data

**Found by** a tester of backups. The whole cluster was put back from older disks, and `latest` was restored to roll forward. It had the 100 new listings that had been shipped, but 50 of 50 deletes and 50 of 50 edits were undone. The index was never in that state. Release `2e4dda70` does not do this.

**Cause,** from reading the code. Since [an earlier fix](log-skips-writes-after-old-disks.md), a leader that went back ships all its listings as the newest writes. They overwrite what the abandoned run had shipped.

**What would fix it.** [Timelines in the log](../log-timelines.md). A restore would follow one run only.

**Test.** `LogAfterOldDisksTest.latestDoesNotMixTwoRuns`.
