# An index whose deletion was undone by old disks restores without its later writes

Status: fixed
Kind: lost data

**Found by** a tester of backups. An index was deleted, and the whole cluster was put back from older disks. A restore to a later moment answered 200, but lacked 100 of 100 later writes and had 50 of 50 deleted listings. A snapshot taken 12 s after the return gave the same. Health was green.

**Cause.** `Replay` stops for good at the round that found the index deleted. `Log.since` gives a new snapshot the rounds of the minute before it, and one more, so it meets that round too.

**Fix.** The return begins [a new branch of the log](../log-timelines.md), and a deletion ends only its own. A first attempt refused such moments, but only while the cluster had the index.

**Test.** `LogAfterOldDisksTest.anIndexWhoseDeletionWasUndoneIsLogged`.

**Cost.** That [of branches](../log-timelines.md#cost).
