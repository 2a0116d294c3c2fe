# An update starves beside another client's writes of its listing

Status: fixed
Kind: other

**Found by** a tester of [timed edits](../timed-edits.md), before they were released.

**How it showed.** One client replaced a listing 20 times a second. Of another's updates with `retry_on_conflict=20`, 13 of 39 got a 200, where `be0724e9` gave 78 of 78. One took 34 s.

**Cause.** A get gave the version before an edit that was committed and not due. An edit is in that state for most of its life, so the update's base was stale at each try. A client that reads and writes with `if_seq_no` would starve too.

**Fix.** A get waits for the edit, as it did. It gives the older version only if the leader is silent, or names no due time within 0.2 s.

Through the feed's own router, an update that changed nothing still got a 429 after 10 s. Its part waited behind the feed's next write, so each try met a newer version. Updates with retries and scoped users' writes could starve so too, and scripts were refused as late.
Now every request that reads first [stands in line](../lines-for-an-id.md) among the id's writes, plain ones, bulks and those with external versions included.
A tester then starved a bulk of 20 such updates, which had taken no places: 82 of 100 were refused. Now none of 3,000 is.

**Test.** `TimedEditsTest.aGetWaitsForACommittedEditThatIsSoonDue`, `ScriptedUpdatesTest.anUpdateGetsItsTurnAmongItsRoutersWritesOfTheListing`, and in `RacingUpdatesTest`, `neitherAFeedNorTheUpdatesBesideItAreRefused`, `andNotBesideAFeedWithExternalVersions` and `aBulksUpdatesAreNotStarvedByAFeed`. All failed before.

**Cost.** The feed waits for each update's read and commit.
