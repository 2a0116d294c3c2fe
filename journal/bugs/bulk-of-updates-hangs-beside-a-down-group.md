# A bulk hung for minutes while one group was down

Status: fixed
Kind: crash or hang

**Found by** a tester, with two triggers.

**How it showed.** With one of twelve groups down, 15,000 updates took 157 s, and as plain writes 14 s. A bulk of 36 listings for 36 indexes took 145 s to be refused.

**Cause.** A request's slices and indexes are written in turn, and each waited 4 or 5 s for the same group.

**Fix.** `DownGroups` notes a group that has failed the request with a 503, and refuses its later actions there at once, until the group has a new epoch.

**Cost.** After a stall of over 4 s that changes no epoch, the rest of that bulk's items in the group get a 503, where they might have been applied.

**Limit.** A group that takes writes and never confirms them still costs each slice 20 s. That was not tried.

**Test.** `BulksBesideADownGroupTest`.
