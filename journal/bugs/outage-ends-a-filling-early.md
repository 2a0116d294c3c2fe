# After an outage during growth, the empty new server counts as full

Status: fixed
Kind: crash or hang

**Found by** a tester.

**How it shows.** A fourth server was filling when the three old ones went down together. It was marked full within seconds. Once they were back they were at 1.33x or more, so edits found no room until it had really filled.
With 1M listings, 155 edits passed in 69 s and 31 got a 429, against 6,669 with no outage. With 17M, most edits got a 429 for seven minutes. Restarting the new server ends it.

**Cause.** The steward ended fillings by the mean of the running servers, and alone the new server is its own mean. Nothing undid that. It also gave up on a server that gained under 1% in ten seconds, and one of 4M listings gains half of that.

**Fix.** No filling ends while an owner of listings is out of sync. The mean is of all listings, counted then. The ten seconds do not run while the coordinators are down, and 200 listings are a gain. In the case all 2,936 edits now pass, the slowest in 1.6 s.

**Tests.** `BalanceInOperationsTest.aNewServerIsStillFillingAfterTheOldOnesWereDown`, `FillsTest.aLargeServerGoesOnFillingThoughItGainsUnderAHundredthInTenSeconds`.

**Cost.** A server is named as filling for as long as another is away with its listings.
