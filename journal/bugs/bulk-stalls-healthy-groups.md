# A bulk that waited for a lost group held up updates in healthy ones

Status: fixed
Kind: other

**Found by** a tester of [lines](../lines-for-an-id.md), before they were released.

**How it showed.** A client kept sending a bulk of two updates, one in a lost group. Other updates of the healthy listing through that router took 4.2 s each, where `be0724e9` took 0.4 s at most.

**Cause.** A bulk kept all its places until all its updates had their results. A leader drops a place that has been first for 1 s, but a router did not.

**Fix.** A router ends a bulk's turn after 1 s.

**Test.** `RacingUpdatesTest.aBulkThatWaitsForOneIdHoldsUpItsOthersOnlyForATurn`, which failed before.

**Cost.** Such updates still wait up to 1 s. A bulk whose turn is longer can be passed, and then gets 429s.
