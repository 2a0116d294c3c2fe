# A very slow bulk gives way to a delete that came before it

Status: fixed
Kind: other

**Found by** a tester of [the fix that adds up waits](many-short-waits-follow-a-delete-by-query.md).

**How it showed.** A client deleted by query, and at once sent 800 listings that each brought a new field. That took 31 s, and all got a 429, in 3 of 4 runs. With 2 s between the requests they passed.

**Cause.** A request's date is uncertain by 2% of its age. After 12.5 s that exceeds the 0.25 s that is tolerated, and that fix made such a bulk subject to the check.

**Fix.** A leader keeps a delete's date on its router's clock too, and tells its followers. Requests through that router are compared exactly, as writes by id are.

**Limit.** Through another router, a request that has waited for over 12 s, and 50 times as long as lay between the two, cannot be told from an earlier one.

**Test.** `HeldUpWritesTest.butNotToOneThatHadEndedBeforeItCame`.

**Cost.** None.
