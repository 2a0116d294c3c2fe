# A slow clock gives a name to the newer of two indexes

Status: open
Kind: other

**Found by** a tester of faults.

**How it showed.** The coordinators were on old disks, all servers were emptied, and a router whose clock was 10 minutes slow created `jobs` again. When a server's newest disk returned, the first index was the one that became `jobs-ID`.

**Cause.** The merge orders the two by their creation dates, which come from routers' clocks.

**Fix.** None. No node lived through both creations, so only clocks link them. Dating them by the servers' agreed clock would outvote one wrong machine, and is untried. Neither index is deleted.

**Test.** `LostMapTest.evenIfItsRoutersClockWasSlow`, a `@KnownBug`.

**Cost.** None.
