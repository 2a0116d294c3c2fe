# A cluster whose disks were older than its shipped log stayed green

Status: fixed
Kind: lost data

**Found by** a tester, on real processes.

**How it showed.** Every node was put back from an earlier disk. The cluster had 100 listings of 250, and deleted ones were back. A router logged that the disks were older than the log, but health was green, and the first new write made `latest` mean the new history.

**Cause.** `Branching` began a new branch and told nobody.

**Fix.** It first notes the missing period in the map's registry (`Rollbacks`). Health is then red, and routers refuse writes until `accept-rollback`. It notes nothing if the log has no write in that period, if an operator has given up on writes since, or if the servers have run ever since their own last file, which makes the later files a copy's. A copy that its running original has set aside ends its own wait.

**Not chosen.**

- Read the repository before any group starts. Its outage would then stop the cluster.
- Refuse searches too. A copy's writes look the same as lost ones, so a staging cluster could take production's search down.
- Let a restore with `--given-up` end the wait. Feeds would write to the old index while the new one fills.

**Test.** `DisksBehindTheLogTest`.

**Cost.** One more step after a return to old disks, or after a copy has written to the repository while the original was down. One lookup in the registry for each write request.
Writes are taken for about 8 s after the start, or until the repository answers. Searches show the old state throughout.
