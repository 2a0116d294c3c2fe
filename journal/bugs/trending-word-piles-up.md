# A trending word stayed at 3x on a hollowed server

Status: fixed
Kind: balance

**Found by** a tester of balance.

**How it showed.** While deletes hollowed out one of six servers, a word in 3% of the new listings ended at 141 there and about 28 elsewhere.

**Cause.** Moves judged an untracked word against the rarest tracked mean, which was four times its own. And a server that wrote over 2% of its listings a second sampled no words.

**Fix.** The steward lists the risers, and leaders level them against their own means. A steered word at over 1.6x becomes a riser even if no sample saw it. Servers with 5,000 listings or more always sample. The case now ends at 1.05x.

**Test.** `PlannerTest.aRisingWordIsLevelledAgainstItsOwnMeanThoughTrackedOnesAreFarCommoner` and `NewcomersTest.aBusyServerStillLooksForTrendingWords`.

**Cost.** Moves for up to 1,000 risers, and samples during loads. `Orders.rising` is new at feature level 16.
