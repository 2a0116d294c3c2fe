# A write by query got new listings refused that it did not match

Status: fixed
Kind: other promise

**Found by** a tester of the fixes.

**How it showed.** A job deleted by query in one index each second. A first load of another got 429s for 13,639 of 101,000 new ids, with no fault. Once the date was kept by index, a query on the loaded index still had that effect.

**Cause.** Held-up writes [give way to a later write by query](given-up-write-follows-delete-by-query.md), and a leader kept one date for all indexes. In a first load, the wait for balance holds writes up.

**Fix.** Only a delete by query counts, and it gives each leader its plan. The leader runs that on a held-up part's listings, and refuses those that match.
Exempting a wait for balance would have been simpler, but would let a given-up bulk outlive the delete.

**Limit.** A query is taken to match everything in these cases:

- Its plan is over 4 KiB, needs scores, or needs another search first.
- The index's definition or the group's leader has changed since, or 64 KiB of later queries have come.
- The write follows an alias that has left the index.

**Test.** `ReachOfHoldupsTest.aHeldUpWriteGivesWayOnlyToALaterDeleteThatMatchesIt` and `aWriteByQueryRefusesNothingInAnotherIndex`, and `DeleteQueriesTest`.

**Cost.** One more round trip for each further index of a delete by query. A held-up part that a delete has passed is indexed in memory for each attempt.
