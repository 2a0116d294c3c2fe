# A lost server's newest disk does not end the wait after a rollback

Status: open
Kind: lost data

**Found by** a tester of servers that return after `declare-lost`.

**How it showed.** Of four servers, one was declared lost and the rest were put back from a backup. It returned with its newest disk, and the groups still waited. After `accept-rollback`, 300 of 300 listings were gone, and none was set aside.

**Cause.** As read in the code: under its new number the server is neither holder nor member, so `Recovery` ignores it. `Leftovers` passes over a silent group that has kept a holder, and never compares again.

**Fix.** None was tried. Waiting for every silent group would stall those that need this server. It should join, but keep each copy until it has compared it.

**Test.** `LostHolderReturnsTest.itsNewestDiskEndsTheWaitAfterARollback`, expected to fail.

**Cost.** None.
