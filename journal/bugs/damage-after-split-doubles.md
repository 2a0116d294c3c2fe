# A recovery from damage just after a split doubled listings

Status: fixed
Kind: wrong answer

**Found by** a tester of power losses and damage.

**How it showed.** Every member's write-ahead log had a bad byte just before a split. After the manual's steps, searches counted 641 of 600 listings, and 23 once all were deleted.

**Cause.** The store opened as it was before the split, and the rescue gave those rows the newest state among the scraps, from after it. Giving up filtered the spares by range, but kept every stored row.

**Fix.** Giving up drops the rows outside the group's range. That alone would lose listings whose rows in the child were damaged while the parent's were whole.
So a rescue now offers each listing that it reads to every flawed copy whose range has it, under whichever group it was found.

**Test.** `GroupSplitTest.damageJustBeforeASplitLeavesEachListingInItsOwnHalf`. With only the first half of the fix, it failed for listings that the child had lost.

**Cost.** None. A store that an earlier release recovered in this way keeps its extra rows, since its index agrees with it.
