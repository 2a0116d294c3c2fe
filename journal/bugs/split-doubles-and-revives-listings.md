# Adding servers left listings doubled, and deleted ones back, in searches

Status: fixed
Kind: wrong answer

**Found by** a tester of growth. A tester of the index showed it on an owner, and found a hole in the first proposed fix.

**How it showed.** A server's index was behind when a group split. Its answers then had ids twice, old versions and deleted listings, until each listing moved.

**Cause.** A copy that is not in sync resets both halves at a split. The index could reconcile the upper half first, and then apply the whole's queued entries, which added that half's listings again.
The lower half's reconciliation did not look at them.

**Fix.** A group that is reset takes no more queued entries. That alone leaves the moment between the two resets, so reconciling a range also resets any group that still follows a wider one, in whatever order the index was told.
Reading found a relative: a half that was reset while its split was queued was answered by the whole, though writes no longer waited for it. The whole is now reset with it.
Halves that are not reconciled are [audited](../index-agreement.md).

**Test.** `SplitWhileBehindTest`, whose three cases fail without the fix, and `SplitIndexTest.aSplitMendsAnIndexThatWasWrong`.

**Cost.** Each member reads a group's listings once more after a split, at the pace of work that can wait.
