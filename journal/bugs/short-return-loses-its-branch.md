# A quick return to the newest disks hid the history between

Status: fixed
Kind: wrong answer

**Found by** a tester of backups.

**How it showed.** A cluster ran for a minute from old disks, and then from its newest again. A moment in that minute was restored without its 500 writes.

**Cause.** Any recent branch passed for a copy's, if the witnesses knew all of the one before.

**Fix.** All but one of each group's members must also have been running ever since that one's last file.

**Test.** `LogAfterOldDisksTest.aQuickReturnToTheNewestDisksKeepsTheHistoryBetween`.
