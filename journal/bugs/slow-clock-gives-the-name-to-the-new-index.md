# A slow clock gives a name to the newer of two indexes

Status: fixed
Kind: other

**Found by** a tester of faults.

**How it showed.** The coordinators were on old disks, all servers were emptied, and a router whose clock was 10 minutes slow created `jobs` again. When a server's newest disk returned, the first index was the one that became `jobs-ID`.

**Cause.** The merge orders the two by their creation dates, which come from routers' clocks.

**Fix.** From feature level 17, [forks are never merged](../forked-maps.md). No node lived through both creations, so only an operator can say which index keeps the name.

**Test.** `LostMapTest.evenIfItsRoutersClockWasSlow`.

**Cost.** A fork needs an operator.
