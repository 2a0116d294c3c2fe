# Behind a proxy, a quickly given-up write or an update undid a later write

Status: fixed
Kind: lost data

**Found by** a tester of the known bugs.

**How it showed.** A router paused for 0.55 s behind a proxy that hides closes. A write given up after 0.1 s brought back a deleted listing, and an update with `retry_on_conflict` reopened a filled job, 16 of 16 times each.

**Cause.** [The rule for late writes](short-cut-revives-deleted.md) allowed 0.25 s, both for races and for the error of its dates. Updates with retries were exempt from it.

**Fix.** `Dates.judge` keeps the two apart. A write is refused if its best date is 75 ms before a later request's, or 10 ms before a delete's, which is the kernel's tick. If the date is too vague to tell, the leader asks for a better one.
Only after three tries does the 0.25 s decide. A delete by query had the same mistake, and now keeps what was asked for 75 ms after it.

An update with retries gives way as any write does. Each race that it loses earns it 0.25 s, except for one conflict over its own fields.

**Considered and dropped.** No tolerance on the worst-case date would refuse a client that deletes and then writes through two routers. Refusing every late update would fail the busy ids that `retry_on_conflict` is for.

**Cost.** Writers that race for one id get a 429 once one is overtaken by 75 ms, where OpenSearch gives none. With 32 clients on one id, two routers and a cold cluster on four cores, that was 0 to 2% of writes, and 6 to 10% if half were deletes. Before, it was none. Updates with retries had none. A limit of 40 ms refused 5%. No format changes.

**Limit.** A client that gives up within those times is guarded only by its close. [A delay before the router](k4-write-delayed-before-its-router.md) stays open.

**Test.** `HeldUpWritesTest.aWriteThatWasGivenUpQuicklyUndoesNothingEither`, `PendingActionTest.anUpdateWithRetriesGivesWayToLaterWritesExceptThoseThatItRaces` and `UnloggedOutcomesTest.aDeleteByQueryThatWasGivenUpQuicklyKeepsTheWriteThatFollowed`.
