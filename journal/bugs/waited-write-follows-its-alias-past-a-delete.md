# A write that waited for the coordinators followed its alias past a delete by query

Status: fixed
Kind: lost data

**Found by** a tester of the fixes.

**How it showed.** The coordinators paused, and a bulk with new fields was given up behind a proxy. Its listings were deleted by query, and its alias was moved. They appeared in the new index.

**Cause.** The [questions to the old index](moved-alias-revives-deleted.md) did not tell of [the wait](write-waiting-for-a-field-follows-a-delete.md).

**Fix.** They tell of the waits up to when the router met the move. Counting later ones would refuse the rest of a bulk that is adding fields to the new index.

**Test.** `MovedAliasTest.theIndexThatTheAliasLeftDuringTheWaitForAFieldIsAsked`.

**Cost.** Such a write gives way to any later delete by query in the old index.
