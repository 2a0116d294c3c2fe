# After a return to old disks, `latest` undoes shipped deletes and edits

Status: fixed
Kind: lost data

**Found by** a tester of backups. The whole cluster was put back from older disks, and `latest` was restored to roll forward. It had the 100 new listings that had been shipped, but 50 of 50 deletes and 50 of 50 edits were undone. The index was never in that state. Release `2e4dda70` does not do this.

**Cause.** Since [an earlier fix](log-skips-writes-after-old-disks.md), a leader that went back ships all its listings as the newest writes. They overwrite what the abandoned run had shipped.

**Fix.** The return begins [a new branch of the log](../log-timelines.md), and that scan is gone. `latest` stays on the given-up branch until the index takes a write.

**Test.** `LogAfterOldDisksTest.latestDoesNotMixTwoRuns`.

**Cost.** That [of branches](../log-timelines.md#cost).
