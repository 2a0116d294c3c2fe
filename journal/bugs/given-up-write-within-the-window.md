# A write that was given up undoes its client's next one inside the window

Status: open
Kind: lost data

**Found by** a tester.

**How it showed.** An edit lay in a paused router, with its close hidden by a proxy. Its client deleted the listing 3 ms later through another router, and the edit then brought it back.
So did one that was 0.1 s earlier, over a link with a delay of 0.2 s, or after 9 s in a router whose clock was 1.9% slow.

**Cause.** Inside the window, such a pair looks the same as two clients that race, or as one client that has waited for its reply.

**Attempt.** A narrower window ends these losses, and [refuses ordinary use](../order-of-arrival.md#a-narrower-window). So the window stays, as an assumption.

**Test.** Open: `BoundsOfArrivalTest.anEditThatWasGivenUpAtOnceUndoesNoDelete` and `norDoesOneThatWaitedLongOnASlowClock`.
