# An old map with new servers hid the later writes of an undeleted index

Status: partly fixed
Kind: lost data

**Found by** a tester of backups. An index was deleted. The coordinator was then put back from a disk that had it, and every server was declared lost and replaced. The index took writes, but a restore of its old snapshot to `latest` answered 200 with none of them.

**Cause.** Empty servers are no witnesses, and since [an earlier fix](declare-lost-drops-shipped-writes.md) a falling mark in a later epoch does not end the [branch](../log-timelines.md). `declare-lost` raises the epoch under an old map too. So the branch went on, and the replay stopped at the deletion.

**Fix.** When every server began empty, the branch is given up if it has the last round of an index that the newest map has.

**Test.** `LogAfterOldDisksTest.anIndexThatAnOldMapBringsBackToNewServersIsLogged`.

**Cost.** Until the new servers have noted a file, each check reads the snapshots' records, and the log back to each live index's newest round.

**Limit.** If no index comes back, such an old map can go unnoticed. `latest` then has the shipped writes of both histories, as after a plain `declare-lost`. `anOldMapWithNewServersMixesNoHistories` is its `@KnownBug`.
