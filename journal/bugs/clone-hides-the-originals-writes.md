# One round from a clone hid all the original's later writes

Status: fixed
Kind: lost data

**Found by** a tester of backups.

**How it showed.** A clone of a running cluster's disks came up between two rounds, and was stopped 12 s later. `latest` then had 100 of 1,100 listings, on green.

**Cause.** The clone knew the newest file, so it added a round, with the higher epochs of its restart. A replay took every later stretch for old news. The original looked for foreign files only in its first three rounds.

**Fix.** A cluster that has restarted writes under a new label, and the original [sets the copy's aside](../log-timelines.md#two-running-copies).

The first fix, `253de182`, guessed which rounds were the copy's and [deleted them](paused-server-deletes-shipped-rounds.md). It left a moment refused in 2 of 5 runs. That was not traced, and went with the guess.

**Test.** `LogBesideACopyTest.aClusterThatHasRestartedWritesUnderANewLabelAsACopyWould`, `aRoundThatACopyAddsToTheBranchHidesNoWrite` and `aCopyWhoseLabelIsSetAsideShipsNoMore`. The simulator runs one cluster, so each plays one side.
