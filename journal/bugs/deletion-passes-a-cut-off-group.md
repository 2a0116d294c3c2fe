# A deletion went on without a group that was still taking writes

Status: fixed
Kind: lost data

**Found by** the author of the [seals](waiting-deletion-takes-later-writes.md), as a limit of them.

**How it shows.** The servers of a group are cut off with a router. `DELETE /jobs` through another router gets a 200 with `"acknowledged": false`. Later writes through the first router get a 201, and vanish when the cut ends.

**Cause.** A deletion that had its seal within 0.5 s waited 1 s for each group, and then took silence for consent.

**Fix.** It [needs every group's leader](../deleting-an-index.md), or a map that shows that the group has stopped. Otherwise it gets a 503.

**Test.** `DeletionsTest.groupsThatAreCutOffWithAnotherRouterKeepWhatTheyAcknowledge`, `aRouterThatReachesNoLeaderDeletesNothingWhileOthersWrite` and `laterWritesStayWhateverFailsOrSplits`.
