# A running router can fail to notice a rollback

Status: open
Kind: loss

**Found by** a tester of the fix to rollbacks.

**How it showed.** An id was deleted, the servers restarted once, and then they and the coordinators were put back from a backup. Health was green and the listing was back. The same happened when the router was cut off from the coordinators, and only the servers were put back.

**Cause.** As read in the code: `SeenCommits.follow` forgets a group's commit at any restart, and `RouterRoster` drops a silent router after 2 s, so it is never asked.

**Fix.** None has been tried.

**Test.** None yet.

**Cost.** None.
