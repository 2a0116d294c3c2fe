# A round of splits filled disks that were just under 85%

Status: fixed
Kind: other

**Found by** a tester who added two servers to three whose disks of 615 MiB were at 88%, under a trickle of writes.

**How it showed.** Handovers took the disks under 85%, and a round of splits began at once. All three reached 100%, and 1,202 of 4,008 writes got a 429.

**Causes,** from the sizes of a server's files, read ten times a second.

| Cause | Fix |
|---|---|
| Under 85% was all that a half or a new copy needed. One server went from 82% to 96% in 3.4 s, half of it write-ahead log. | Both need [room to grow](../../docs/splits.md#when). |
| A half was given up at 85%. That left garbage, and it was begun again once that was collected. | A half that was begun with room goes on unless the disk is full. |
| A rewrite of blob files borrows the reserve, so a disk at 88% read as 79% for a moment. | The level is held during a rewrite. |
| The old files stay while a copy's cursor is open, which took a disk from 88% to 95%. | They count as free, unless the disk is exhausted. Over 85%, no other rewrite starts until they have gone. |

**Result,** one run each.

| Disks, and servers afterwards | Writes refused | The end |
|---|--:|---|
| 88%, 5, before the fix | 134 of 4,584 | 15 of 24 groups after 200 s |
| 88%, 5 | 0 of 5,160 | The round had just begun after 240 s |
| 93%, 6 | 0 of 6,720 | Green with 24 groups after about 310 s |

At 93%, a rewrite still took a disk to 99.7% for a while, with its reserve unspent.

**Tests.** `FullStoreTest.itGrowsOnlyWithRoomToSpareAndARewriteDoesNotMakeItFull`, `SplitsTest.serversThatHalvesWouldFillAreRelievedBeforeARoundBegins` and `SplitsTest.aRoundPausesWhileAMemberHasNoRoomForAHalf`.
