# Bulks got 429s for a later request that there had not been

Status: fixed
Kind: other

**Found by** a tester of the fix for [short cuts](short-cut-revives-deleted.md), which caused it.

**How it showed.** An update by query that had begun earlier got 4,000 of 80,000 later edits refused. Across a change of leader, a bulk's first write of an id got its second refused.

**Cause.** A task's writes, and all that a follower logged, were dated by when they were logged.

**Fix.** A task's writes are dated by its request. An entry carries its request's time to the followers, beside its analyses, and neither is stored.
The tester's script still failed: a batch that rewrote one newer listing was dated by when it was logged. It takes that listing's date.
If the task and the bulk use different routers, that date is only a bound, and a few of the bulk's own items can still be refused on a busy machine.

**Cost.** Every member keeps the notes that only the leader kept, so their number has a limit. On a loaded machine, clients that raced for a few ids through three routers still had 4% of their writes refused, each for a request that was really later.

**Test.** `UnloggedOutcomesTest.aWriteByQueryIsDatedByItsRequestSoThatItRefusesNoLaterOne` and `HeldUpWritesTest`'s `aRequestsOwnWriteDoesNotRefuseItsNextUnderANewLeader` and `aTaskThatRewritesANewerVersionRefusesNoRequestThatCameAfterThat`.
