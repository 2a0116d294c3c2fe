# A copy of a cluster supplied the original's moments

Status: partly fixed
Kind: wrong answer

**Found by** reading the limits of [the log's branches](../log-timelines.md).

**How it showed.** A copy started on the original's repository and shipped a round. Two members of one of the original's groups restarted before its next round. It took itself for old disks, and moments up to the copy's last round gave the copy's history.

**Cause.** The only proof that tells an original from old disks was in the servers' memory.

**Fix.** Servers [store when they ran](../log-timelines.md#when-the-original-has-restarted-too). An original that ran when the copy's label began keeps its log. Any other moment at which it ran beside the copy is refused, and so is a replay that would mix the two.

**Open.** A copy that runs only while the original is down supplies the moments of that outage. It is [the same run as a return from a standby site](../log-timelines.md#what-no-system-can-tell), whose moments the manual promises. So the restore is made, but its reply and the command name the period as given up. They used to do so only for `latest`.

**Test.** `LogAfterOldDisksTest.soDoesAMomentInThatPeriodAndNoOther`. `LogBesideACopyTest.anOriginalThatRestartsJustAfterACopyBeganKeepsItsLog`, `aMomentAtWhichACopyShippedUnnoticedIsRefused`, `aSnapshotThatACopyHasFinishedIsRefused` and `aLastRoundOfTheOriginalIsNotMixedWithTheCopys`. Open: `aCopyThatRanOnlyWhileItsOriginalWasDownSuppliesNoMoment`. Its twin is `aClusterThatRanOnOlderDisksMeanwhileSuppliesThoseMoments`.
