# A held-up write outlives the deletion of its index, if its alias is then put on another

Status: fixed
Kind: lost data

**Found by** a tester of the fixes.

**How it showed.** A router freezes behind a proxy that hides closes, and a bulk to an alias is given up. Its index is deleted, and the alias is then put on another. The listings appear there.

**Cause.** The router takes this for a swap that drops the old index, which must not refuse a bulk that is only slow. It does not notice that the alias meant nothing in between.

**Fix.** The router [notes every meaning](../names-and-changes.md) that a name loses. Only a deletion that comes after the alias has moved, or in the same change, is a swap.

**Test.** `MovedAliasTest.aDeletionCountsAsALaterWriteIfTheAliasIsOnlyPutOnAnotherIndexAfterwards`.

**Cost.** A write that is under way when its index is deleted with no swap gets a 429.
