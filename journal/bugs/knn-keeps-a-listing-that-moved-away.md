# Under edits, knn showed the farthest listing among the nearest

Status: fixed
Kind: wrong answer

**Found by** a tester of ranking.

**How it showed.** One listing's vector went near and far by turns. 18 of 154 answers had its far version among the three nearest of 50.

**Cause.** The last search kept the first one's ids, whatever their vectors had become.

**Fix.** The last step checks what the earlier ones found, and starts again on held views if it has changed. See [one view](../one-view.md).

**Test.** `OneViewIT.theNearestAreAsManyAsAskedForAndNoneIsFar`.

**Cost.** That page has it.
