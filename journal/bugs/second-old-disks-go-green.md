# A second start on old disks went green, though the shipped log had writes that they lacked

Status: fixed
Kind: lost data

**Found by** a tester, on real processes.

**How it showed.** The cluster started on Sunday's disks and turned red. The operator stopped it and tried Monday's, which were not the newest either. Health was green, deleted listings were back, and a write got a 201.
It took a stop before the new branch had a round: 0.5 s after red with 5,000 listings, and 1.5 s with 20,000. That window lasts as long as the branch's hidden snapshot. Going straight to Monday's disks gave red.

**Cause.** [The wait](old-disks-go-green-beside-the-log.md) is kept only in the map, so it went with Sunday's disks. At the second start `Branching.lacksShippedWrites` read only the newest branch, which Sunday's run had begun. That had no round, so nothing seemed to be lacking. The lost writes were on the branch before.

**Fix.** If the disks know nothing of the newest branch and it has no round, the branch before it decides, and so on back. Disks that know a branch need no such look, since the wait is noted before the branch begins.

**Test.** `DisksBehindTheLogTest.aSecondReturnBeforeTheNewBranchHasARoundWaitsToo`.

**Cost.** One more listing of the rounds for each such branch, and one more question to the nodes for each earlier label. Only a return to old disks pays that.
