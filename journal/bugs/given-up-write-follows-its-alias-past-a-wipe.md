# A held-up write outlives the deletion of its index, if its alias is then put on another

Status: open
Kind: lost data

**Found by** a tester of the fixes.

**How it shows.** A router freezes behind a proxy that hides closes, and a bulk to an alias is given up. Its index is deleted, and the alias is then put on another. The listings appear there.

**Cause.** The router takes this for a swap that drops the old index, which must not refuse a bulk that is only slow. It does not notice that the alias meant nothing in between.

**What would fix it.** The same record of meanings as for [an alias that moves twice](alias-moved-twice-undoes-later-writes.md). It has not been tried.

**Test.** `MovedAliasTest.aDeletionCountsAsALaterWriteIfTheAliasIsOnlyPutOnAnotherIndexAfterwards` is the `@KnownBug`.
