# Two bulks replaced a listing, and both were refused when they put it back

Status: fixed
Kind: other promise

**Found by** a tester of the fixes.

**How it showed.** Two routers each took a bulk that deleted and upserted the same ids, up to 30 ms apart. In 5 rounds of 48, both upserts of an id got a 429.

**Cause.** The earlier bulk's delete came second, and rewrote the tombstone with its own router and the later bulk's date. The later bulk no longer knew that date as its own, and gave way to it.

**Fix.** When deletes race, the leader [remembers](bulk-is-refused-by-its-own-delete.md) which request may put the listing back. That right passes to the second, unless it is known to have come earlier.

**Limit.** A new leader does not know of it.

**Test.** `BusyIdTest.theLastRequestToReplaceAListingPutsItBackThoughEarlierDeletesFollowItsOwn`, and `butNotIfALaterDeleteFollowsItsOwn` for the other side.

**Cost.** Where the clocks cannot tell which of two deletes came later, the log's order decides.
