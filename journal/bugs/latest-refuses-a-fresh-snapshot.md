# `latest` refused a snapshot that no round had followed

Status: fixed
Kind: other

**Found by** a tester of the fixes to backups, whose snapshot had one index more than the last.

**Cause.** Rounds from before the snapshot lacked that index, which was taken for a log that had stopped.

**Fix.** Only rounds that reach past the snapshot's end count for that.

**Test.** `LogBeginningsTest.latestIsTheSnapshotItselfIfNoRoundHasFollowedIt`.

**Cost.** None.
