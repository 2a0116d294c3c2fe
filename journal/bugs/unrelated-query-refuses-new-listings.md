# A write by query got new listings refused in other indexes

Status: fixed
Kind: other promise

**Found by** a tester of the fixes.

**How it showed.** A job deleted by query in one index each second. A first load of another got 429s for 13,639 of 101,000 new ids, with no fault.

**Cause.** Held-up writes [give way to a later write by query](given-up-write-follows-delete-by-query.md), and a leader kept one date for all indexes. In a first load, the wait for balance holds writes up.

**Fix.** The date is kept by index, and a write by query tells the leaders of each index that it reads.

**Limit.** Within that index, a held-up write still gives way to a query that does not match it, to an update by query, and to a reindex from there.

**Test.** `ReachOfHoldupsTest.aWriteByQueryRefusesNothingInAnotherIndex` and `UnloggedOutcomesTest.aWriteByQueryIsMadeKnownForEachOfItsIndexes`.

**Cost.** One more round trip for each further index of a write by query.
