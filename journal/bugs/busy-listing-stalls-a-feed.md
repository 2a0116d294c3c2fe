# A listing with many updates held up every bulk that named it

Status: fixed
Kind: other

**Found by** a tester of [lines](../lines-for-an-id.md), before they were released.

**How it showed.** One listing got 150 equal updates a second. They, and each bulk with that id, came to take 4 s. So did a counter beside 100 `PUT`s a second, and a `PUT` behind an update that added a field while the coordinators were down.

**Cause.** Each update took a commit of its own, so they came faster than they left. A plain write waited for all that had come before it.

**Fix.** Equal updates do not wait for each other. A plain write does not wait in a line whose first request is over 1 s old. An update gives its place up before it asks the coordinators.

**Test.** `RacingUpdatesTest.moreUpdatesThanAnIdCanTakeDoNotSlowAFeed` and `anUpdateThatWaitsForTheCoordinatorsHoldsUpNoLine`.

**Cost.** The updates that such a write passes get 429s.
