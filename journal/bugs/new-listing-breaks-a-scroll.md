# A listing that was created after its start ended a scroll with a 400

Status: fixed
Kind: other promise

**Found by** a tester of answers.

**How it showed.** A scroll filtered by `doc['bid'].value > 0`. Once a listing without a bid was created, every page was a 400, though that listing is none of the scroll's.

**Cause.** A page runs its query on every listing that was written since the start, and only then drops those that the view never had.

**Fix.** If that fails, the server drops those first, and runs the query again.

**Test.** `PointsInTimeTest.aScriptDoesNotFailOnAListingThatTheViewNeverHad`.

**Cost.** None for a query that does not fail. One that does reads the old version of each written listing once.
