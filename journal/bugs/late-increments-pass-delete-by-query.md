# Held-up increments stored a listing that a later delete by query matched

Status: fixed
Kind: other promise

**Found by** a tester.

**How it showed.** Two increments of one bulk lay in a paused router while a delete of `reports >= 2` ran, or a script by query. Both were applied, and the listing stayed with 2.

**Cause.** The query was run on the source that the router had made, and the leader then ran the script again.

**Fix.** A leader runs no script again while it knows of a later delete by query. The router makes the write anew, and that source is tested.

**Test.** `OrderOfArrivalTest.heldUpIncrementsMakeNoListingMatchALaterDeleteByQuery`.

**Cost.** A round trip for each such increment.
