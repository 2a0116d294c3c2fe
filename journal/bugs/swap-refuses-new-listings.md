# Slow bulks get 429s when their alias moves and the old index is deleted

Status: open
Kind: other promise

**Found by** a tester of the fixes.

**How it shows.** On busy cores, four clients sent bulks of 5,000 new ids through an alias, which was swapped four times. Each old index was deleted at once. 21,991 of 60,000 items got a 429, and none in `2e4dda70`. They are not applied, and can be sent again.

**Cause.** A deleted index has no stamps, and its leaders remember written ids for only 2 s. So they refuse every id of a request that is held up, or older than a write that they have forgotten.

**Why it is open.** Without that rule, a bulk [undoes later deletes](moved-alias-revives-deleted.md), which is worse. An exact answer needs the deleted index's stamps to be kept for as long as requests run.

**Test.** `ReachOfHoldupsTest.aDeletedIndexRefusesOnlyTheIdsThatWereWrittenLater`, a known bug. A fix must also change the second row of `HeldUpWritesTest.aLeaderJudgesARequestByAnIndexThatIsDeleted`, which expects the refusal.
