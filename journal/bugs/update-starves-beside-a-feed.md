# An update starves beside another client's writes of its listing

Status: partly fixed
Kind: other

**Found by** a tester of [timed edits](../timed-edits.md), before they were released.

**How it showed.** One client replaced a listing 20 times a second. Of another's updates with `retry_on_conflict=20`, 13 of 39 got a 200, where `be0724e9` gave 78 of 78. One took 34 s.

**Cause.** A get gave the version before an edit that was committed and not due. An edit is in that state for most of its life, so the update's base was stale at each try. A client that reads and writes with `if_seq_no` would starve too.

**Fix.** A get waits for the edit, as it did. It gives the older version only if the leader is silent, or names no due time within 0.2 s. Through another router, 96 of 111 such updates then got a 200 within 0.4 s. The rest are [refused as late](racing-updates-are-refused.md).

**What is left.** Through the feed's own router, an update that changes nothing still gets a 429 after about 10 s, where `be0724e9` answered at once. Its part waits there behind the feed's next write, so each try meets a newer version.
That is read from the code, and should date from [judging every outcome](../order-of-arrival.md). The update needs to take its turn among the router's writes of the id before it reads.

**Test.** `TimedEditsTest.aGetWaitsForACommittedEditThatIsSoonDue`, which failed before. Open: `ScriptedUpdatesTest.anUpdateGetsItsTurnAmongItsRoutersWritesOfTheListing`.
