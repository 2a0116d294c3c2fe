# An old map with new servers hid the later writes of an undeleted index

Status: fixed
Kind: lost data

**Found by** a tester of backups. An index was deleted. The coordinator was then put back from a disk that had it, and every server was declared lost and replaced. The index took writes, but a restore of its old snapshot to `latest` answered 200 with none of them.

**Cause.** Empty servers are no witnesses, and since [an earlier fix](declare-lost-drops-shipped-writes.md) a falling mark in a later epoch does not end the [branch](../log-timelines.md). `declare-lost` raises the epoch under an old map too. So the branch went on, and the replay stopped at the deletion.

**Failed attempt.** The branch was given up if it had the last round of an index that the newest map had. If no index came back, `latest` still mixed both histories.

**Fix.** A branch goes on only if some server or the coordinators know its newest file. Neither new servers nor an old map do.

**Test.** In `LogAfterOldDisksTest`: `anIndexThatAnOldMapBringsBackToNewServersIsLogged` and `anOldMapWithNewServersMixesNoHistories`.

**Cost.** That [of branches](../log-timelines.md#cost).
