# One round from a clone hid all the original's later writes

Status: open
Kind: lost data

**Found by** a tester of backups.

**How it showed.** A clone of a running cluster's disks came up between two rounds, and was stopped 12 s later. `latest` then had 100 of 1,100 listings, on green.

**Cause.** The clone knew the newest file, so it added a round, with the higher epochs of its restart. A replay took every later stretch for old news. The original looked for foreign files only in its first three rounds.

**Fix.** Every round looks at the branch's `.head`, and [drops a copy's rounds](../log-timelines.md#two-running-copies).

**Test.** `LogAfterOldDisksTest.aRoundThatACopyAddsToTheBranchHidesNoLaterWrite`.
