# An update that was refused stopped a delete by query

Status: fixed
Kind: other

**Found by** a tester of the promises.

**How it showed.** An update of one match got a 400 or a 409. The delete then ended with a conflict, and left 21 of 60 listings.

**Cause.** Every update that ends without a write settles its id. The leader took each of those for a noop.

**Fix.** Only a noop gives its date. An update that turns into one on its second read settles again.

**Test.** None now. The fix was undone on purpose: [every outcome touches its id](../order-of-arrival.md), so a delete by query counts that match as a conflict. `UnloggedOutcomesTest.everyOutcomeMakesEarlierRequestsGiveWay` holds that rule.
