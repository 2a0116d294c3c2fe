# An index that old disks never had has no log once it is restored

Status: fixed
Kind: lost data

**Found by** a tester of backups. The whole cluster was put back from disks that predate an index, which was then restored under its own name. `latest` lacked its next writes and deletes, on green. `_log` does say that it has no log, and the reply names the earlier time that it reached. A new snapshot begins its log.

**Cause.** `Sequels.take` carries a log on only from an index that the map knows, and that has a lower number. The old map never knew this one, and uses numbers again. Without that check, a cluster would take over the log of another that shares the repository.

**Fix.** The return begins [a new branch of the log](../log-timelines.md). A snapshot's branch tells whose it is, and heirs are ordered by branch before number.

**Test.** `LogAfterOldDisksTest.anIndexThatTheDisksNeverHadCarriesOnItsLog`.

**Cost.** That [of branches](../log-timelines.md#cost).
