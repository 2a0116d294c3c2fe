# A restore under the name of the index's own alias failed

Status: fixed
Kind: other promise

**Found by** a tester of backups. `jobs-1`, with the alias `jobs`, was deleted and restored as `jobs`. The opening failed with "Invalid alias name", and the restored index was deleted. No release had this.

**Cause.** An index named as the alias counted as one of its holders. Since [an earlier fix](shared-aliases-refuse-a-restore.md) an index is among its own sharers, so the alias was given.

**Fix.** An alias is left out if any index has its name, sharer or not.

**Test.** `RestoredAliasesTest.anAliasStaysAwayIfARestoredIndexTakesItsName`.

**Cost.** None.
