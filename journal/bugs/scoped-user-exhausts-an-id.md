# A scoped user could block another's id for good

Status: fixed
Kind: security

**Found by** a tester who read the manual's example, whose filter had no prefix on ids.

**How it showed.** One employer deleted a free id with the highest external version. Every later write of that id was a 409, an admin's too.

**Cause.** A tombstone is kept for good, and that version has no successor.

**Fix.** A user with a filter may give no version above 2^62, so an id can always be written again. The manual's example binds ids by a prefix, which also closes [what is left](scoped-users-share-free-ids.md).

**Test.** `ScopedWritesTest.noUserLeavesAnIdWithoutRoomForAnothersWrites`.

**Cost.** Such a user gets a 403 for a higher version.
