# A deleted index's log was never closed

Status: fixed
Kind: other

**Found by** a tester of the fixes to backups. After about one deletion in 30, with a server briefly cut off, later moments of the snapshot were refused.

**Cause.** The router ended the log by its own map, while a leader with an older one had not marked its part as the last.

**Fix.** The round waits until every leader has heard of the deletion.

**Test.** `LogRacesTest.aLeaderThatHearsLateOfADeletionStillEndsItsLog`.

**Cost.** None.
