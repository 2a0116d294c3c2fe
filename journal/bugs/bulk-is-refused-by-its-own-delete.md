# A bulk deleted a listing, and was refused when it put it back

Status: fixed
Kind: other promise

**Found by** a tester of the core.

**How it showed.** A bulk replaced listings by deleting and indexing each. Another client's edit came 30 ms later, and was logged first. The bulk's delete was applied and its index got a 429, which left the listing absent.

**Cause.** A write that would undo a delete gives way to a request that came [10 ms later](../held-up-writes.md). The tombstone was the bulk's own, but a date never goes back, so it had the edit's.

**Fix.** A leader remembers its last 1,024 deletes that won such a race, and lets their requests write over those tombstones. Giving the tombstone its own request's date would have let a given-up write follow the edit.

That list has since gone: such a bulk is [superseded](../order-of-arrival.md) whole.

**Test.** `BusyIdTest.aRequestThatReplacesAListingGivesWayWholeToALaterWrite`.

**Cost.** None.
