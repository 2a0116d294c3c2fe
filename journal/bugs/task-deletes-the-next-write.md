# A delete by query that was answered with a task deleted its client's next write

Status: fixed
Kind: lost data

**Found by** a tester.

**How it showed.** With no fault, about 1 in 50 writes that were sent just after the task's 200 were deleted.

**Cause.** The task was answered before its barriers stood, so the write could be logged first and count as simultaneous.

**Fix.** `ByQuery` answers once every group has given its start, or one has failed.

**Test.** `OrderOfArrivalTest.aTaskSparesWhatItsClientWritesOnceItIsAnswered`.

**Cost.** The answer takes a round trip to every group, and waits out a failover.
