# A delete by query that matches nothing makes a running reindex leave out the rest

Status: open
Kind: lost data

**Found by** a tester of connectors. 0.3.0 has it too.

**How it shows.** While a reindex with `conflicts=proceed` runs, its destination is sent a delete by query of 400 other ids, which deletes nothing. The reindex copies 0 to 300 of 3,000 listings, counts the rest as conflicts, and ends with `"failures": []`.
A delete of one id does the same if a new field or a server's restart follows it. An update by query with a script is hit alike.

**Cause.** A leader takes a later delete to match everything if its plan is over 4 KiB, if the mapping has changed since (`DeleteQueries.isExact`), or if it learned of it as a follower. `Versions.passedOver` gives a task's late write a 409, whether that is proof or doubt, and `proceed` passes over a 409.

**To try.** Give doubt a receipt of its own, which fails the task even under `proceed`. Then make doubt rare, by keeping the queries on every member while an earlier task runs. Neither has been tried.

**Test.** `ReindexBesideDeletesTest.howeverLargeTheDeletesQueryIs` is expected to fail.
