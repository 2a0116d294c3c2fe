# A snapshot that began during a long round had no moments

Status: fixed
Kind: lost data

**Found by** a tester of the fixes to backups, who stopped the servers for over a minute and changed a definition meanwhile. Every `until` found a gap.

**Cause.** A round was named by its beginning, and a snapshot reaches only one list from before its own. If the round was stored as several, that was the last, which has no writes.

**Fix.** A list is named by the round's end.

**Test.** `LogBeginningsTest.aSnapshotThatBeginsDuringALongRoundReachesAllOfItsPieces`.

**Cost.** None.
