# A delete by query that was given up deleted later writes

Status: fixed
Kind: lost data

**Found by** a tester of the fix for [held-up writes](held-write-slips-past.md).

**How it showed.** A router behind HAProxy's defaults was paused for 3 s. Its client gave up, and wrote through another router. The query then started, and deleted 60 of 60 such writes.
A long delete needed no fault for it: each page found what had been written meanwhile, where OpenSearch works from a snapshot.

**Cause.** A write by query gave way to no later request.

**Fix.** When it settles the earlier writes, each leader tells it where its request came among the index's versions (`Horizon`). A hit from there on is a conflict. One that is surely a new listing is passed over.

**Considered and dropped.** Its deletes could have yielded as plain writes do, but members remember arrivals for two minutes, so a longer task would have been refused altogether.
Refusing a query that was slow to start would have failed it whenever one group of thousands was changing its leader, and would not have helped a long one.

**The same mistake elsewhere.** An update by query writes the source that is there. A reindex is meant to replace what its destination has, as in OpenSearch.

**Test.** `LongOperationsIT.aDeleteByQuerySparesWhatIsWrittenWhileItRuns` and `TwoRoutersIT.norDoesOneThatWaitedInAFrozenRoutersSocket` failed without it. `HeldUpWritesTest.aHorizonPartsTheVersionsOfEarlierAndLaterRequests` has a change of leader.

**Cost.** A match that is edited during the delete is a conflict, where it used to be deleted. So is a listing that an edit makes match, which OpenSearch would not see.
A leader that started after the request came cannot date its versions, so all its matches are conflicts. A write by query logs one empty entry for each index and group, and not just for each group.
