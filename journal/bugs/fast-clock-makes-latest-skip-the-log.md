# A router's fast clock made `latest` skip the log

Status: partly fixed
Kind: lost data

**Found by** a tester of the fixes. A snapshot was taken before the log was on, while the router's clock was an hour fast. A restore to `latest` had 100 of 270 listings, and deleted ones among them.

**Cause.** Clocks were [compared](moments-go-by-the-leaders-clocks.md) only while there was a log. So the snapshot seemed to end after the log did, and was restored alone.

**Fix.** They are compared while there is any repository.

**What is left.** A snapshot is still dated too late if no two machines with servers outvote the router, or if it was taken before feature level 16. `latest` then gives it alone, until the log reaches that date.

**Test.** `WrongClocksTest.aSnapshotFromBeforeTheLogIsNotDatedByAFastRouter`. `latestHasTheLogThoughOneMachineCannotOutvoteAFastRouter`, a `@KnownBug`, shows what is left.

**Cost.** Up to five small calls a second from each node, in a cluster that has a repository and no log.
