# Moments among writes that no member has kept are refused

Status: partly fixed
Kind: other

**Found by** a review of the known limits of backups.

**Cause.** A new member has no entries from before it joined. If rounds are held up while all of a group's members are replaced, a scan finds the writes, but not their times or the versions that they replaced. It is the same after an outage in which a server took over 2 GiB of writes or ran low on disk, and for deletes on a full disk. Earlier and later moments, and `latest`, are whole.

**Fix.** Entries were also dropped after 15 to 30 minutes. They now stay while a log is behind. **What is left:** a copy of a group would have to bring its unshipped entries, which has not been tried. Asking former members is not enough, since a drained one is switched off.

**Test.** `EntryHistoryTest.entriesStayForAsLongAsALogIsBehind`. `DeletedIndexLogTest.lastWritesAreShippedThoughEveryServerIsReplacedWhileNoRouterRuns` is the known bug, with `LogTest.asFewAreRefusedWithPagesOfTheRealSize`: moments during the scan itself are refused too.

**Cost.** One change of the map every five minutes for each log. Up to 2 GiB stay on each server during an outage.
