# Scoped users without a prefix share their free ids

Status: open
Kind: security

**Found by** a tester who read the write path.

**How it shows.** If filters do not bind `_id`, one user can take a free id, or delete it with a high external version. Its rightful writer then gets a 403, or a 409 for its own external versions.

**Cause.** A free id has no listing for a filter to judge, and a tombstone does not say whose it was.

| Fix | Why not |
|---|---|
| Refuse a versioned delete of a free id | A write and then a delete do the same, and feeds send deletes twice. |
| Refuse external versions unless the filter binds ids | It stops feeds that follow the manual of 0.3.0. |
| Let a tombstone bind only its writer | It needs a new stored format, an id's version could fall, and a free id could still be taken. |

A `prefix` on `_id` in each filter prevents it.

**Test.** `ScopedWritesTest.aUsersDeleteOfAFreeIdDoesNotOutrankAnothersFeed` is expected to fail.
