# A held-up write undoes later ones if its alias moves twice

Status: fixed
Kind: lost data

**Found by** a tester of the fixes.

**How it showed.** A router freezes behind a proxy that hides closes, and a bulk to an alias is given up. The alias moves to a second index, where ids of the bulk are deleted. It then moves on, or back. After the thaw, the deleted listings return.

**Cause.** `FormerIndexes` [asked](moved-alias-revives-deleted.md) only the index that the name meant on arrival, and those at which a write was aimed. The one in between has the tombstones.

**Fix.** The router [notes every meaning](../names-and-changes.md) that a name loses. After a whole map, it asks each index that can have lost a name meanwhile.

**Test.** `MovedAliasTest.aWriteGivesWayToALaterOneInAnIndexThatItsAliasOnlyPassedThrough`.

**Cost.** One more commit for each index that the alias passed through.
