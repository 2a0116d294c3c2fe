# A copy of a cluster supplied the original's moments

Status: fixed
Kind: wrong answer

**Found by** reading the limits of [the log's branches](../log-timelines.md).

**How it showed.** A copy started on the original's repository and shipped a round. Two members of one of the original's groups restarted before its next round. It took itself for old disks, and moments up to the copy's last round gave the copy's history.

**Cause.** The only proof that tells an original from old disks was in the servers' memory.

**Fix.** Servers [store when they ran](../log-timelines.md#when-the-original-has-restarted-too). An original that ran when the copy's label began keeps its log. Any other moment at which it ran beside the copy is refused, and so is a replay that would mix the two.

A copy that runs only while the original is down is [the same run as a return from a standby site](../log-timelines.md#what-only-the-operator-can-tell). At first its moments were restored, and the reply named the period. They now get a 409 that names both histories, unless the request has `include_given_up`.

**Test.** `LogAfterOldDisksTest.soDoesAMomentInThatPeriodAndNoOther`. `LogBesideACopyTest.anOriginalThatRestartsJustAfterACopyBeganKeepsItsLog`, `aMomentAtWhichACopyShippedUnnoticedIsRefused`, `aSnapshotThatACopyHasFinishedIsRefused`, `aLastRoundOfTheOriginalIsNotMixedWithTheCopys`, `aCopyThatRanOnlyWhileItsOriginalWasDownSuppliesNoMoment` with its twin `aClusterThatRanOnOlderDisksMeanwhileSuppliesThoseMoments`, and `aCopyFromOlderDisksMakesNoMomentOfTheOriginalDoubtful`. `CopiedClusterIT` has the command, on real processes.

**Cost.** To roll forward after a return to old disks takes that option.
