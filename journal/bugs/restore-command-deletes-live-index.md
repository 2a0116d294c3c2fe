# `snapshot restore` deleted a live index

Status: fixed
Kind: lost data

**Found by** a tester of backups, who stopped a restore by deleting one of its indexes. A write created that anew, and the command deleted it with 50 acknowledged listings.

**Cause.** The command cleaned up by name.

**Fix.** It deletes by the restore's uuid, which only unopened indexes carry. The job also stops at the next batch once any of its indexes is gone. `bench` and `verify` still delete by name, but only one that the user gave or that is the run's own.

**Test.** `SnapshotsIT.theCommandOfAStoppedRestoreFailsAndSparesAnIndexThatTookTheName`.

**Cost.** One more endpoint. Through a router of the last release the command deletes nothing, and says so.
