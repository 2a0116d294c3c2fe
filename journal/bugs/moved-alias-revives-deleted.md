# A held-up bulk followed its alias, and undid later deletes and edits

Status: fixed
Kind: lost data

**Found by** a tester of the fixes.

**How it showed.** A bulk through an alias waited for balance. Another router then acknowledged 20 deletes and 20 edits of its ids, and the alias moved. The bulk wrote all 40 to the new index. Without the move, they got 429s.

**Cause.** Stamps are kept by index, and the new index had none for those ids.

**Fix.** The router remembers which indexes a request's names have stood for. Before a write follows an alias, the old index's leader judges its date. The question is a delete with a condition that no version meets, so it needs no new message: a leader of `2e4dda70` just finds nothing late.
Refusing every write that meets a move would have refused ordinary swaps.

A swap can delete the old index at once, with its stamps. Its leader then answers from its barriers, which hold every id that was written in the last 2 s. It refuses a request that is held up, or older than its own time as leader, or than a write to that index which it has forgotten.
Keeping a deleted index for as long as requests run would have been exact, but a full disk needs the room at once.

**Test.** `MovedAliasTest.aWriteThatFollowsTheAliasGivesWayToALaterOneInTheOldIndex`, and in `HeldUpWritesTest` `aLeaderSaysWhetherARequestIsLateWithoutWritingForIt` and `aLeaderJudgesARequestByAnIndexThatIsDeleted`.

**Cost.** One more commit for each group and slice of a request that is under way when its alias moves. If the old index is deleted, what is left of a bulk that is over 2 s old can get 429s.
