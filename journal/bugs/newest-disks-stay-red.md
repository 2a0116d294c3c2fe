# After a start on old disks, the newest disks are red too

Status: open
Kind: other promise

**Found by** a tester, on real processes.

**How it shows.** The cluster starts on old disks, turns red, and takes no write. Ten seconds later every node is put on its newest disk, as health advises. All 300 listings are there, and a restore to `latest` has them all. But health is red with the same sentence, and writes get a 503 until `accept-rollback`, which gives up nothing here. Without the visit to the old disks it is green.

**Cause.** The run on old disks began a branch, and shipped rounds with no write in them. The newest disks know none of that branch, so in `Branching.lacksShippedWrites` no round counts as kept, and that is taken to mean that writes are lacking. It never compares the branch's last round with its beginning. The fault came with [the wait](old-disks-go-green-beside-the-log.md), so 0.3.0 lacks it.

**To try.** Let the branch before decide when the newest took no write, as it does [when that has no round](second-old-disks-go-green.md). That needs the sequence numbers at which the old disks started, and nothing stores them. Two stand-ins fall short:

- The branch's first round. Writes are taken for about 8 s before the loss is noticed, and those are in its hidden snapshot, so their loss would go unnoticed.
- The last round that the old disks knew. There may be none, and disks that were copied under load have writes past it.

**Test.** `DisksBehindTheLogTest.theNewestDisksGoOnAfterOldOnesThatTookNoWrite` is expected to fail.
