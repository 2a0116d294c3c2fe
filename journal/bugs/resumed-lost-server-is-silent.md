# Health did not name the listings of a lost server that resumed

Status: fixed
Kind: lost data

**Found by** a test of real processes, on a busy machine.

**How it showed.** Paused servers were declared lost, replaced and resumed. In two of four runs, health never said that the first had set its listing aside.

**Cause.** It caught up on the map one version at a time. At the one in which only it was gone, it compared its copy with its partner's, which had resumed too. It never compared again.

**Fix.** A comparison counts only until the server that answered is gone.

**Test.** `LeftoversTest.aComparisonIsRepeatedOnceTheServerThatAnsweredIsLostToo`, and `ReturnedServerIT.oneThatRanOnAfterItWasDeclaredLostNeedsNoRestart`.

**Cost.** None.
