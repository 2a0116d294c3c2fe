# Some moments of a repository's outage are refused

Status: partly fixed
Kind: other

**Found by** a review of the known limits of backups, and a tester who checked its argument.

**Cause.** A log needs the entries that the servers have kept. If none has them, a scan finds the writes, but not their times or the versions that they replaced. Earlier and later moments, and `latest`, are whole. That happened when all of a group's members were replaced while rounds were held up, for every delete on a full disk, and whenever a disk was 93% used in an outage, though the entries took a few KB.

**Fix.**

- Entries stay while a log is behind, and a copy of a group brings those that are unshipped. A scan reads one state of the store, so moments from that state's last write on can be restored, however long it takes.
- A full disk keeps its deletes too, until its reserve is spent.
- A nearly full disk drops unshipped entries only if they take 0.5% of it, or if it refuses even deletes. RocksDB gives their size, so that holds after a restart. Health is then red until the log has caught up.

**What is left.** No bounded disk holds an unbounded outage, so a system must then refuse writes or moments. These are choices:

| Moments are refused | What else could be done |
|---|---|
| Once the entries are dropped, for the whole outage | Refuse writes instead. Or keep the oldest entries, and so the outage's first moments, which needs a stretch that ends short of the group's state. |
| After 2,000 unshipped changes of definition, or 4 Mi characters | Read them from the disk, and not from memory |
| Between a restore in place and the return of a repository that missed it | Keep that restore's source until the repository has a copy |

**Test.** `DeletedIndexLogTest.lastWritesAreShippedThoughEveryServerIsReplacedWhileNoRouterRuns`, `LogTest.asFewAreRefusedWithPagesOfTheRealSize`, `EntryHistoryTest`, `LongOutageTest` and `LogOnFullDisksTest`. These are expected to fail: `LogOnFullDisksTest.itIsNotRefused`, `ForgottenDefinitionsTest.noneIsForgottenWhileTheDisksHaveRoom` and `RestoreInPlaceTest.itThenHasTheMomentsSinceThatRestoreToo`.

**Cost.** One change of the map every five minutes for each log. An outage can make a disk low, and up to 0.5% of a full one may be history. With a log, a delete on a full disk writes its entry twice, so the reserve lasts for fewer. A copy also sends the group's last one to six minutes of writes, or more if a log is behind.
