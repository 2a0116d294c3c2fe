# A held-up update passed a delete by query, and two kinds of update were refused needlessly

Status: fixed
Kind: wrong answer

**Found by** a tester of [the rule of bounds](../order-of-arrival.md).

**How it showed.** A held-up update would have made its listing match a later delete by query. A still later update changed another field of that query, and the first was then applied. `be0724e9` does that too.
Under the new rule alone, a quarter or more of a scoped user's racing counters and updates of separate fields got 429s, and so did every noop at the highest version.

**Cause.** The query ran on a source that had the later update's field. An update under a filter counted as having every field. And a noop's check demanded room for another version.

**Fix.** An update passes no other while a later delete by query is known. A scoped update names the fields that its filter reads, apart from its own. A noop needs no room.

**Test.** `OrderOfArrivalTest.norDoesAnUpdateSlipPastOneWithALaterUpdatesFields`, `aScopedUsersUpdateIsPassedUnlessItsFilterReadsTheField` and `aNoopNeedsNoRoomForAnotherVersion`.

**Cost.** A counter that a delete by query and another increment have both passed gets a 429.
