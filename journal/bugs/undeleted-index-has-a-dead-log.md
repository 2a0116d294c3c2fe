# An index whose deletion was undone by old disks restores without its later writes

Status: open
Kind: lost data

**Found by** a tester of backups. An index was deleted, and the whole cluster was put back from older disks. A restore to a later moment answered 200, but lacked 100 of 100 later writes and had 50 of 50 deleted listings. A snapshot taken 12 s after the return gave the same. Health was green.

**Cause,** from reading the code. `Replay` stops for good at the round that found the index deleted. `Log.since` gives a new snapshot the rounds of the minute before it, and one more, so it meets that round too.

**Done so far.** A restore past the deletion of an index that the cluster has again gets a 400, which names the last moment that can be had. Its test is `aMomentAfterAnUndoneDeletionIsRefusedWithOneThatCanBeHad`. The answer is still wrong in another cluster, or once the index is deleted again.

**What would fix it.** [Timelines in the log](../log-timelines.md). A deletion would end only its own timeline.

**Test.** `LogAfterOldDisksTest.anIndexWhoseDeletionWasUndoneIsLogged`.
