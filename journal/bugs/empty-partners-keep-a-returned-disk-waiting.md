# A group stayed down though a lost holder had returned with every write

Status: fixed
Kind: crash or hang

**Found by** a tester of returning servers.

**How it showed.** A holder was declared lost, and its partner came back on an empty disk. The lost one returned, and the group stayed down until the partner was declared lost too.

**Cause.** A restart needs a sound log that is not empty, and `Recovery` looked for one only among the servers that it waits for.

**Fix.** A returned holder's log counts too, just as if it had never been declared lost. The group still hears from every other holder, and still refuses a log that lacks a write which they or the coordinators know of.

**Cost.** None.

**Test.** `LostHolderReturnsTest.itsDiskEndsTheWaitOfPartnersThatCameBackEmpty`. `itsOldDiskDoesNotEndThatWait` checks the refusal.
