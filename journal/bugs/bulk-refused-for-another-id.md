# A bulk got 429s for ids that no other request wrote

Status: fixed
Kind: other

**Found by** a tester of the fix for [held-up writes](held-write-slips-past.md), which caused it.

**How it showed.** With no fault and one router, 725 items of five bulks were refused.

**Cause.** An entry had one date. An item that replaced a later version, as it may, gave that version's date to the whole entry. The bulk's next writes to the entry's other ids then looked late.

**Fix.** The entry keeps its own request's date. The ids of such items are noted apart with the later one, as a noop's are.

**Considered and dropped.** An entry of its own for each such item would have cost a long reindex one round trip for each listing.

**Test.** `HeldUpWritesTest.oneOverruledItemGetsNoOtherIdOfItsPartRefused`, which was expected to fail until this fix.

**Cost.** An entry carries a second date, of about 20 bytes. These ids share the 10,000 places of a group's noops. Past that, a write that was held up since the oldest was noted is refused.
