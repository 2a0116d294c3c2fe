# A router's fast clock made `latest` skip the log

Status: fixed
Kind: lost data

**Found by** a tester of the fixes. A snapshot was taken before the log was on, while the router's clock was an hour fast. A restore to `latest` had 100 of 270 listings, and deleted ones among them.

**Cause.** Clocks were [compared](moments-go-by-the-leaders-clocks.md) only while there was a log. So the snapshot seemed to end after the log did, and was restored alone.

**Fix.** They are compared while there is any repository.

A snapshot is still dated too late if no two machines with servers outvote the router. So [`latest` goes by the order of the rounds](../latest-is-a-place.md) when the times are wrong.

**Test.** In `WrongClocksTest`: `aSnapshotFromBeforeTheLogIsNotDatedByAFastRouter`, `latestHasTheLogThoughOneMachineCannotOutvoteAFastRouter` and `latestHasTheWritesFromBeforeAndAfterEveryClockWentBack`.

**Cost.** Up to five small calls a second from each node, in a cluster that has a repository and no log.
