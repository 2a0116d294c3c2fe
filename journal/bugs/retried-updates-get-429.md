# Bulks of updates with retries refused one another

Status: fixed
Kind: other promise

**Found by** a tester of the fixes to given-up writes.

**How it showed.** Four clients sent bulks of 1,000 updates with `retry_on_conflict` to the same ids, each to a field of its own. 4,563 of 23,000 got a 429, and none did on `2e4dda70`. Up to 10% of single writes that raced for one id were refused too.

**Cause.** [An earlier fix](k4-given-up-write-undoes-a-later-one.md) narrowed the tolerance of every write, though only one that is held up needs that.

**Fix.** [Routers tell the two apart](../held-up-writes.md), and writes that race are judged as on `2e4dda70`. The case now has no 429 in 66,000 updates. Nor have 16 such clients on one field, or 32 that write and delete one id.

**Test.** `PendingActionTest.anUpdateIsMergedAfterLosingASlowRaceOverOtherFields`, and in `HeldUpWritesTest` `ofWritesThatRaceTheLaterStaysAndNeitherIsRefused` and `anUpdateIsMergedWithThoseOfOtherFieldsHoweverLongItHasRaced`. They test [the rule that has replaced this one](../order-of-arrival.md).

**Cost.** At level 16, a byte for each part and each write. A router pings a leader that is slow to answer.
Plain writes still give way after 0.25 s: twelve overlapping bulks on starved cores had 1.5% refused, and 0.7% in one run of `2e4dda70`.
