# Behind a proxy, a quickly given-up write or an update undid a later write

Status: fixed
Kind: lost data

**Found by** a tester of the known bugs.

**How it showed.** A router paused for 0.55 s behind a proxy that hides closes. A write given up after 0.1 s brought back a deleted listing, and an update with `retry_on_conflict` reopened a filled job, 16 of 16 times each.

**Cause.** [The rule for late writes](short-cut-revives-deleted.md) allowed 0.25 s, both for races and for the error of its dates. Updates with retries were exempt from it.

**Fix.** A write that is [held up](../held-up-writes.md), even an update with retries, is refused if its best date is 10 ms before a later request's, which is the kernel's tick. If the date is too vague to tell, the leader asks for a better one.
Only after three tries does the 0.25 s decide. A delete by query had the same mistake, and now keeps what was asked for 75 ms after it.

**Tried and dropped.** Narrower tolerances for all writes [refused ordinary races](retried-updates-get-429.md). No tolerance on the worst-case date would refuse a client that deletes and then writes through two routers.

**Cost.** Writers that race for one id during a pause or a failover can get a 429, where OpenSearch gives none.

**Limit.** [What no router can see](k4-write-delayed-before-its-router.md) stays open.

**Test.** `HeldUpWritesTest.aWriteThatWasGivenUpQuicklyUndoesNothingEither`, `HeldUpWritesTest.butItUndoesNoLaterWriteOfItsOwnFields` and `UnloggedOutcomesTest.aDeleteByQueryThatWasGivenUpQuicklyKeepsTheWriteThatFollowed`.
