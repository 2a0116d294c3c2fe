# The rule of bounds took a request for another in two places

Status: fixed
Kind: other

**Found by** a tester of [that rule](../order-of-arrival.md), before its release.

**How it showed.** A reindex ended with a conflict if the connection that had started it then replaced a listing in the destination. And a bulk with over 4,096 updates of missing ids in one group got 429s for its new listings.

**Cause.** A write is never put before one of its own connection, but a task runs on beside those. And a forgotten 404 had lost its request's identity, so the bulk's own counted as later.

**Fix.** A task has no connection. `MissedIds` keeps the request of the last forgotten note apart from the others.

**Test.** `LateTasksTest.aReindexPassesOverWhatItsOwnConnectionReplacesLater` and `BoundsOfArrivalTest.aBulksOwn404sAreNotInItsWayOnceTheyAreForgotten`.

**Cost.** None.
