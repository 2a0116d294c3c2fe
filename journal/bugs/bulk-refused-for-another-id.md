# A bulk gets 429s for ids that no other request wrote

Status: open
Kind: other

**Found by** a tester of the fix for [held-up writes](held-write-slips-past.md), which caused it.

**How it shows.** With no fault and one router, 725 items of five bulks were refused. It was run once.

**Cause.** An entry has one date. An item that replaces a later version, as it may, gives that version's date to the whole entry. The bulk's next writes to the entry's other ids then look late.

**Fixes left to try.** Log such an item in an entry of its own, or note its id apart, as a noop's is. Neither was tried.

**Test.** `HeldUpWritesTest.oneOverruledItemGetsNoOtherIdOfItsPartRefused`, marked as a known bug.
