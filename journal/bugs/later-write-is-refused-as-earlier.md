# After a leader's pause, the later of two edits was refused

Status: fixed
Kind: other promise

**Found by** a tester of the core.

**How it showed.** A leader paused for 1.2 s. An id was edited through one router, and 0.5 s later through another. The second edit got a 429 for "a later request", and the first stayed. Records of runs under faults had several such refusals each.

**Cause.** A request is stored with the latest time at which it can have come. That was counted back from when its attempt was logged, so every wait of the attempt made the request look later.

**Fix.** A server keeps a reading of each router's clock, in `RouterClocks`, so a quick attempt dates the slow ones that follow it.

**Limit.** Clocks may differ by 2%. So a date is still late by 2% of the time since that router's last quick attempt, and a reading lasts 30 s. A restart of all members [adds to the error](../../docs/replication.md#late-writes) too.

**Test.** `ReachOfHoldupsTest.anEarlierRequestDoesNotLookLaterBecauseItsAttemptWasSlow`.

**Cost.** None.
