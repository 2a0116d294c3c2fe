# Bulks of updates with retries refuse one another

Status: open
Kind: other promise

**Found by** a tester of the fixes to given-up writes.

**How it showed.** Four clients sent bulks of 1,000 updates with `retry_on_conflict` to the same ids, each to a field of its own. 4,563 of 23,000 got a 429, and none did on `2e4dda70`.

**Cause.** Since [such updates give way](k4-given-up-write-undoes-a-later-one.md), each lost race allows 0.25 s, and a bulk's pass can take longer.

**Fix.** None yet. Allowing the real time since the first read would also let pass a later write that came before that read. The earlier fix stays, since its bug lost writes and a 429 can be sent again.

**Test.** `PendingActionTest.anUpdateIsMergedAfterLosingASlowRaceOverOtherFields`.

**Cost.** None.
