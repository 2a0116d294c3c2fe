# Health did not name the listings of a lost server that resumed

Status: open
Kind: lost data

**Found by** a test of real processes, on a busy machine.

**How it showed.** Paused servers were declared lost, replaced and resumed. In two of four runs, health never said that the first had set its listing aside.

**Cause.** Not traced. It may be [the race at an empty restart](return-races-an-empty-restart.md).

**Fix.** None was tried.

**Test.** `ReturnedServerIT.oneThatRanOnAfterItWasDeclaredLostNeedsNoRestart`, a `@KnownBug` that may pass.

**Cost.** While it has that mark, the test does not guard the usual case.
