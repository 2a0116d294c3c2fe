# One small edit in each of many indexes ended every server

Status: fixed
Kind: crash or hang

**Found by** a tester of the limits.

**How it showed.** Each of 32 indexes had taken a listing that filled a delta. Later, one word was written to each at once, and the servers ran out of heap.

**Cause.** The delta after a full one takes as much room at its first listing. That was counted only afterwards, and a small listing takes no turn.

**Fix.** The room counts from when it is promised. A shelf that is over its part begins with a small delta, and so does one that has rested.

**Test.** `DeltaRoomTest.aDeltaTakesNoRoomAheadThatItHasNotBeenGiven`.

**Cost.** In a bulk load of several indexes, more deltas grow from nothing. It was not measured.
