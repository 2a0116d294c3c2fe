# Moments among writes that no member has kept are refused

Status: partly fixed
Kind: other

**Found by** a review of the known limits of backups.

**Cause.** A new member has no entries from before it joined. If rounds are held up while all of a group's members are replaced, a scan finds the writes, but not their times or the versions that they replaced. It is the same after an outage that nearly fills a server's disk, and for deletes on a full disk. Earlier and later moments, and `latest`, are whole.

**Fix.** Entries stay while a log is behind, with no limit but the disk, and a copy of a group brings those that are unshipped. A scan reads one state of the store, so moments from that state's last write on can be restored, however long it takes.

**What is left.** Within 2% of a full disk a server drops them, so that no write is refused for their sake, and their moments are refused. Each needs the versions that later writes replaced, and no bounded disk holds those through an unbounded outage. The only other course is to refuse writes because a backup is out.

**Test.** `DeletedIndexLogTest.lastWritesAreShippedThoughEveryServerIsReplacedWhileNoRouterRuns`, `LogTest.asFewAreRefusedWithPagesOfTheRealSize`, `EntryHistoryTest` and `LongOutageTest`. `LogOnFullDisksTest` shows the refusal, and has the open case.

**Cost.** One change of the map every five minutes for each log. An outage can make a disk low. From feature level 16, a copy also sends the group's last one to six minutes of writes, or more if a log is behind.
