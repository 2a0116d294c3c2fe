# A given-up write that waits for the coordinators follows a delete

Status: fixed
Kind: lost data

**Found by** a tester of the core.

**How it shows.** The coordinators paused for 3 s, and a proxy hid closes. A client gave up on a new listing that added a field, and then deleted its matches by query. The listing appeared afterwards. So did one that created its index, after a delete of its id had got a 404.

**Cause.** A wait for the coordinators does not make a write [held up](../held-up-writes.md), and only such a write [gave way to a delete by query](given-up-write-follows-delete-by-query.md). A delete in a missing index leaves no stamp.

**Fix.** A request that has waited over 1 s for the coordinators gives way to a later delete by query too. It does not count as held up otherwise, which would refuse updates that race into a new index.

A delete in a missing index is [noted by its id's group](../names-and-changes.md), which the write asks once the index exists. `MissingIndexTest` has that half.

**Test.** A wait no longer has to be measured, since [any late write gives way](../order-of-arrival.md). `HeldUpWritesTest.aNewIdThatIsOnlySlowGivesWayToADeleteByQuery` holds that.

**Cost.** A byte for each write. A new field can change what a query means, so such a request is refused even if the delete would not have matched it.
