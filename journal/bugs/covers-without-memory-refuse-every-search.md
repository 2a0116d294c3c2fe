# With a dead server and no memory for its covers, every search got a 429

Status: fixed
Kind: other

**Found by** a tester, who made [a case](../the-testers-cases.md) as strict as it had been.

**How it showed.** Three servers lost their spare memory while their standby bases were on disk, and one was killed. All eight counts got a 429, where the manual promises the other two thirds, with the dead server named.

**Cause.** A server took any share that it left out for lagging, if it held its lease and its index was ready. When all members that are left say so, the router refuses the search in place of blaming them.

**Fix.** A share whose base could not be paged in does not count as lagging.

**Test.** `PagedOutCoversTest.soItDoesOnceTheOwnerIsEvicted`.

**Cost.** One empty list for each frame.
