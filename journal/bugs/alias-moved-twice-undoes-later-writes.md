# A held-up write undoes later ones if its alias moves twice

Status: open
Kind: lost data

**Found by** a tester of the fixes.

**How it shows.** A router freezes behind a proxy that hides closes, and a bulk to an alias is given up. The alias moves to a second index, where ids of the bulk are deleted. It then moves on, or back. After the thaw, the deleted listings return.

**Cause.** `FormerIndexes` [asks](moved-alias-revives-deleted.md) only the index that the name meant on arrival, and those at which a write was aimed. The one in between has the tombstones.

**What would fix it.** The router could note the name's meaning in every map since the request came. One that catches up by a whole map lacks those versions, and needs another rule. Neither has been tried.

**Test.** `MovedAliasTest.aWriteGivesWayToALaterOneInAnIndexThatItsAliasOnlyPassedThrough` is the `@KnownBug`.
