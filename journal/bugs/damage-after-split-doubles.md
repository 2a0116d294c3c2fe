# A recovery from damage just after a split doubled listings

Status: fixed
Kind: wrong answer

**Found by** a tester of power losses and damage.

**How it showed.** Every member's write-ahead log had a bad byte just before a split. After the manual's steps, searches counted 641 of 600 listings, and 23 once all were deleted.

**Cause.** The store opened as it was before the split, and the rescue gave those rows the newest state among the scraps, from after it. Giving up filtered the spares by range, but kept every stored row.

**Fix.** Giving up drops the rows outside the group's range. That alone would lose listings whose rows in the child were damaged while the parent's were whole.
So a rescue now offers each listing that it reads to every flawed copy whose range has it, under whichever group it was found.

**Test.** `GroupSplitTest.damageJustBeforeASplitLeavesEachListingInItsOwnHalf`. With only the first half of the fix, it failed for listings that the child had lost.

**Stores that were already doubled.** Each new leader of a group that has split looks before and after its range, which is two seeks an index. It sets aside what it finds, and logs the removal, from feature level 17 on.
Dropping the rows when a store opens was simpler, but members would differ during an upgrade, and an old leader's move of such a row would condemn the store that lacked it. The scrub would have taken hours to reach them.
A search index removes by id, so it also loses the true listing if the server has both groups. It then checks that group against its store.

The tests are `SplitsTest.listingsThatARescueLeftInTheWrongHalfAreSetAside` and `SplitIndexTest.aListingStaysWhenTheOtherHalfForgetsAStrayCopyOfIt`.
A real cluster that `2e4dda70` had doubled counted 666 of 600 listings after the upgrade, 600 some 10 s later, and none once all were deleted.
