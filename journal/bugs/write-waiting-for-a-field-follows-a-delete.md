# A given-up write that waits for the coordinators follows a delete

Status: open
Kind: lost data

**Found by** a tester of the core.

**How it shows.** The coordinators paused for 3 s, and a proxy hid closes. A client gave up on a new listing that added a field, and then deleted its matches by query. The listing appeared afterwards. So did one that created its index, after a delete of its id had got a 404.

**Cause.** A wait for the coordinators does not make a write [held up](../held-up-writes.md), and only such a write [gives way to a delete by query](given-up-write-follows-delete-by-query.md). A delete in a missing index leaves no stamp.

**Why it is open.** No fix has been tried. Stalls are noted for all requests on a way, and this wait is one request's own. The delete by id needs more: no group hears of it.

**Test.** `HeldUpWritesTest.aNewIdThatWaitsInARunningRouterGivesWayToADeleteByQuery`, a known bug.
