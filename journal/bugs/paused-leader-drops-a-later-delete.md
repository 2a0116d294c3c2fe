# After a server's short pause, an acknowledged delete was dropped for an earlier edit

Status: fixed
Kind: lost data

**Found by** a tester.

**How it showed.** A server stood still for half a second while a client gave up on edits through an idle router, and deleted the listings through another. Up to 12 of 36 deletes got a 200 `noop`, and their listings stayed. So did they when the server had forgotten the router's clock, had never read it, or when that clock was 1.9% slow.

**Cause.** `RouterClocks` dated an attempt by when it was read, and superseding went by that likeliest date.

**Fix.** `RouterClocks` keeps a lower and an upper bound, and a vague attempt is dated again before it is logged. A write is superseded only [by what the bounds prove](../order-of-arrival.md).

**Test.** `BoundsOfArrivalTest.anEditThatLayAtItsLeaderDoesNotDropALaterDelete` and `norDoesOneWhoseRoutersClockIsSlow`.

**Cost.** One more round trip for a write to a server that its router has not heard from for half a second.
