# A server that had been down for five minutes got no groups

Status: fixed
Kind: crash or hang

**Found by** a tester of growth.

**How it showed.** A server was replaced after 315 s, and then returned. It stayed empty, even once writes were refused for lack of a second machine.

**Cause.** `Laggards` counted time spent down as time spent failing to catch up. Only getting in sync, or 20 minutes, ended that, and a server with no groups cannot get in sync.

**Fix.** A server that is down for a whole grace period starts afresh. One that is set aside is tried again as soon as too few other machines are left for all copies.

**Considered and dropped.** Counting only live servers would never replace one that crashes every few seconds.

**Cost.** With no other machine left, a server that is really broken is offered copies again.

**Test.** `GroupPlannerTest`'s `aServerThatWasLongDownIsFilledWhenItReturns` and `aServerThatIsSetAsideIsTriedAgainOnceNoOtherCanTakeALostCopy`.
