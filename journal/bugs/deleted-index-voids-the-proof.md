# Deleting another index let an earlier release's deleted listings return from a stale disk

Status: fixed
Kind: lost data

**Found by** a tester of the fix for [revived deletes](upgraded-store-revives-deleted.md).

**How it showed.** An index was made and deleted after the upgrade. Every holder then lost its manifest, and a replaced server's old disk took part in the recovery. 488 of 1,000 deleted listings of another index returned.

**Cause.** The files still had the deleted index's keys, and `KeyReplay` sees no deletion of a range. The rescue marked those keys too, counted more than the state did, and so stored no proof of absence.

**Fix.** It marks only the keys of indexes that the state counts.

**Test.** `ForgottenDeletionsTest.norDoesItWhenAllKeysAreReadableButNoListingIs`, whose store now has a deleted index.

**Cost.** None.
