# Moments among writes that no member has kept are refused

Status: partly fixed
Kind: other

**Found by** a review of the known limits of backups.

**Cause.** A new member has no entries from before it joined. If rounds are held up while all of a group's members are replaced, a scan finds the writes, but not their times or the versions that they replaced. It is the same after an outage in which a server took over 2 GiB of writes or ran low on disk, and for deletes on a full disk. Earlier and later moments, and `latest`, are whole.

**Fix.** Entries stay while a log is behind, and a copy of a group brings those that are unshipped. A scan reads one state of the store, so moments from that state's last write on can be restored, however long it takes.

**What is left.** Moments are still refused past 2 GiB, or on a low or full disk. Each needs the versions that later writes replaced, and no bounded disk holds those through an unbounded outage. The only other course is to refuse writes because a backup is out.

**Test.** `DeletedIndexLogTest.lastWritesAreShippedThoughEveryServerIsReplacedWhileNoRouterRuns`, `LogTest.asFewAreRefusedWithPagesOfTheRealSize` and `EntryHistoryTest.entriesStayForAsLongAsALogIsBehind`.

**Cost.** One change of the map every five minutes for each log. Up to 2 GiB stay on each server during an outage. From feature level 16, a copy also sends the group's last one to six minutes of writes, or more if a log is behind.
