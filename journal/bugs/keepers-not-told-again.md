# A router never told the keepers a mark again

Status: fixed
Kind: other

**Found by** a tester of the fixes to search answers, who read it in the code.

**How it could show.** The next page by score of several indexes was a 404 through another router, if no keeper had answered at the first use of its mark, or all had restarted since.

**Cause.** The router noted the mark as shared whatever came of the exchange, and for good.

**Fix.** It notes which run of which keeper has taken it, for 10 s (`KeptNotes`).

**Tests.** `KeepersTest.aNoteThatNoKeeperTookIsToldAtItsNextUse` and `aNoteInUseOutlivesEveryKeeper`. They use the new class, so they were not run on the old code.

**Cost.** While a router reaches no keeper, each such search waits 3 s for them.
