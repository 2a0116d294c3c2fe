# After a start on old disks, the newest disks are red too

Status: fixed
Kind: other promise

**Found by** a tester, on real processes.

**How it shows.** The cluster starts on old disks, turns red, and takes no write. Ten seconds later every node is put on its newest disk, as health advises. All 300 listings are there, and a restore to `latest` has them all. But health is red with the same sentence, and writes get a 503 until `accept-rollback`, which gives up nothing here. Without the visit to the old disks it is green.

**Cause.** The run on old disks began a branch, and shipped rounds with no write in them. The newest disks know none of that branch, so in `Branching.lacksShippedWrites` no round counts as kept, and that is taken to mean that writes are lacking. It never compares the branch's last round with its beginning. The fault came with [the wait](old-disks-go-green-beside-the-log.md), so 0.3.0 lacks it.

**Fix.** The branch before decides if the newest took no write, as it does [when that has no round](second-old-disks-go-green.md).
We first held that this needs the sequence numbers at which the old disks started, which nothing stores. But the branch's hidden snapshot already notes, for `latest`, whether each index has had a write since.
So a branch took none if that note says so of every index in its first round, that round has no write, and its last round has reached no further.

**Test.** `DisksBehindTheLogTest.theNewestDisksGoOnAfterOldOnesThatTookNoWrite`. Three more there still wait: after a write in the hidden snapshot, after one in a round, and on disks between the old and the newest.

**Cost.** A few more files are read, once, when a branch begins.
