# A delete by query that was given up deleted later writes

Status: fixed
Kind: lost data

**Found by** a tester of the fix for [held-up writes](held-write-slips-past.md).

**How it showed.** A router behind HAProxy's defaults was paused for 3 s. Its client gave up, and wrote through another router. The query then started, and deleted 60 of 60 such writes.
A long delete needed no fault for it: each page found what had been written meanwhile, where OpenSearch works from a snapshot.

**Cause.** A write by query gave way to no later request.

**Fix.** When it settles the earlier writes, each leader tells it where its request came among the index's versions (`Horizon`). A hit from there on is a conflict. One that is surely a new listing is passed over.

A tester of the fix found three faults in it, each every time.

- Earlier writes through another router were conflicts, if this one had been idle for 13 s: its reading of the leader's clock had drifted. The leader now declines so vague a date, and the next attempt has a fresh one.
- Writes that were pipelined before the query were conflicts, since everything after the first later request was doubted. The horizon now lists the doubtful spans.
- Listings that a later update had found unchanged were still deleted. The leader now refuses those deletes, as far as it remembers the ids.

A second tester found two faults in those repairs.

- Over a link of 280 ms every date was vague, so under a feed all writes by query got a 429. The leader now declines only in a request's first 2 s.
- A long delete took earlier noops for later ones, since its date was moved back by 2% of its age for the clocks' drift. A request that does not yield has no such allowance now, so it trusts the two clocks to run alike.

**Considered and dropped.** Its deletes could have yielded as plain writes do, but members remember arrivals for two minutes, so a longer task would have been refused altogether.
Refusing a query that was slow to start would have failed it whenever one group of thousands was changing its leader, and would not have helped a long one.

**The same mistake elsewhere.** An update by query writes the source that is there. A reindex is meant to replace what its destination has, as in OpenSearch.

**Test.** `LongOperationsIT.aDeleteByQuerySparesWhatIsWrittenWhileItRuns` and `TwoRoutersIT.norDoesOneThatWaitedInAFrozenRoutersSocket` failed without it. `WritesByQueryTest` has a change of leader, and the testers' cases. [Stored stamps](../stamps.md) have since replaced the horizon, and removed the last two costs below.

**Cost.** A match that is edited during the delete is a conflict, where it used to be deleted. So is a listing that an edit makes match, or a new one with an external version or over a tombstone, which OpenSearch would not see. A listing does not record when it was made.
A leader that started after the request came cannot date its versions, so all its matches are conflicts. A write by query logs one empty entry for each index and group, and not just for each group.
