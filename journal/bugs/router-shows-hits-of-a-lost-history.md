# After a return to old disks, a router showed lost versions in place of new edits

Status: fixed
Kind: wrong answer

**Found by** a tester, who read the router's cache of hits.

**How it showed.** Servers and coordinators went back to a cold backup while a router that only searches ran on. The corrected feed was acknowledged, and that router's hits still had the bad feed's values, on green. Its facets and gets were right.

**Cause.** The cache takes a term and a sequence number to name a version for good. A cluster that is put back gives out the same ones again.

**Fix.** `ListingCache.follow` forgets everything when a group goes on with none of the runs that were in sync, which any such return and either side of a fork must. A checksum in each hit would need no rule, but every answer from every server would carry it.

**Cost.** A router's cache is empty after any whole group has restarted.

**Test.** `ReusedVersionsTest`.
