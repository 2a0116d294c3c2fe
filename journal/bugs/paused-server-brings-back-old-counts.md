# A root that returned without a restart brought back its old counts

Status: fixed
Kind: wrong answer

**Found by** a tester of scores.

**How it showed.** The root was paused while a third of 12,000 listings were replaced by others. Once it had resumed, a word of 4,010 listings weighed as one of 10, and the ranking turned round. A refresh changed nothing.

**Cause.** A root asks the other keepers for their counts only if it has none. This one had its own, and routers take whatever the root has. The index had as many listings as before, so no recount was due for ten minutes.

**Fix.** A server takes its counts to be outdated if it has not been a keeper, if its loop has stood still for 3 s, or if a poll shows that another root has published. It then gives them only to a router that has none, and counts again as soon as it can.
Taking another keeper's was dropped, since versions have no order and that one may have been away too.

**Test.** `KeepersTest.aRootThatReturnsDoesNotBringBackItsOldCounts`.

**Cost.** One recount of each index when a root returns.
