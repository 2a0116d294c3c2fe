# After a server's restart, a reindex leaves out listings for a delete that came before it

Status: open
Kind: lost data

**Found by** a tester of connectors. 0.3.0 has it too.

**How it shows.** A delete by query of the destination matches nothing, and is answered. A reindex with `conflicts=proceed` begins at once through another router, and one server restarts. 256 to 477 of 3,000 listings are counted as conflicts and never copied, with `"failures": []`.

**Suspected cause.** A leader tells followers of the latest delete as an age (`RecentDeletes.ages`), and `learn` counts that back from when the message is handled. So the delete moves later by the message's delay, and `putLatest` keeps the latest date for good.
Once that server leads, the delete seems to follow the task's start, and [matches everything](unrelated-delete-empties-a-reindex.md).

**To try.** Send the date on the group's clock, or let a task's start name the deletes that its barrier has seen.

**Test.** `ReindexBesideDeletesTest.soItDoesAfterAnEarlierDeleteThoughAServerRestarts` is expected to fail.
