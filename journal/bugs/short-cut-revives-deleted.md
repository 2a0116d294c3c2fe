# A network drop of under 2 s can bring deleted listings back

Status: fixed
Kind: lost data

**Found by** a tester of the fix for [a cut-off router](cut-off-router-revives-deleted.md).

**How it showed.** A router is cut off for 1.5 s. Its clients give up after 1 s, and delete their listings through another router. 12 of 125 came back.

**Cause.** `Contact` ends a permit only after 2 s. The leader declines the old attempt as overtaken, and the router makes a new one 1 ms later, before TCP has sent the client's close again.

**First fix.** From 0.7 s without contact, requests are held, and afterwards for as long as TCP can take to send a lost close again. Refusing them so soon would fail writes at every pause of the collector.
Waiting only after a slow attempt was overtaken would have missed a second attempt that was made during the cut.

A router asks the coordinators three times a second. After a stall of 0.7 to 2 s, the writes that it had in hand are not sent again for up to 2.3 s.

That left a cut of under 0.7 s, and one of under 2 s whose client resets its connection, since no reset is sent twice.

**Fix.** Nothing that waits for a close can be whole, and a proxy may never pass one on. So a write carries the time at which its request reached the router, and the leader refuses it with a 429 if
the version that it would replace came from a request over 0.25 s later (`Arrivals`). The times are kept by sequence number, a note for each part and not for each id. Followers keep them too. It took two more fixes: [one for what slipped past](held-write-slips-past.md), and [one for false refusals](later-request-falsely-seen.md).

**Considered and dropped.** Dating a part from its first unanswered attempt misses a write that waited in the router. With no tolerance, or for updates with `retry_on_conflict`, writers that merely race would be refused.
A probe of the client's socket cannot tell a closed one from an idle one without sending part of the answer. The rule cannot replace the watch for closes, which also guards indexes, aliases and writes by query.

**Cost.** A write or bulk item that is held up for over 0.25 s gets a 429 if somebody else writes its id meanwhile. So do writes to existing ids from a request older than 2 minutes, or than the leader's process.
About 10 bytes a write on the wire, and up to 2 MB of heap for each group. No stored format changes.

**Limit.** A client that gives up within 0.25 s, or on an update with `retry_on_conflict`, was guarded only by its close, until [a later fix](k4-given-up-write-undoes-a-later-one.md).

**Test.** `HeldUpWritesTest`, six of whose eight cases fail without the rule, and `TwoRoutersIT.aWriteThatWasHeldUpDoesNotUndoADelete`. `ContactTest.afterAShorterCutARequestWaitsAsLongAgainForItsClientsClose` shows the first fix.
