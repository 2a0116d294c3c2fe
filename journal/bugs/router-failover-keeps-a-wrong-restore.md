# After a router's failover, `latest` repeated a restore to a wrong moment

Status: fixed
Kind: lost data

**Found by** a tester of the operator's tools. An index was restored in place to too early a moment, and took no write. Another router took the log over. The index was deleted and restored to `latest`, which gave the wrong moment again, with 100 of 500 listings.

**Cause.** [The takeover shipped the whole index again](router-failover-rescans-a-quiet-index.md), and that passed for writes to it.

**Fix.** That bug's. A takeover ships only the writes after the last round.

**Test.** `LogBeginningsTest.aQuietIndexLosesNoMomentWhenAnotherRouterTakesOver` shows the cause. `RestoreInPlaceTest.aTakeoverOfTheLogIsNoWriteToARestoredIndex` has the whole case.

**Cost.** That [of branches](../log-timelines.md#cost).
