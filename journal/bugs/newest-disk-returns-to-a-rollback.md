# A lost server's newest disk does not end the wait after a rollback

Status: fixed
Kind: lost data

**Found by** a tester of servers that return after `declare-lost`.

**How it showed.** Of four servers, one was declared lost and the rest were put back from a backup. It returned with its newest disk, and the groups still waited. After `accept-rollback`, 300 of 300 listings were gone, and none was set aside.

**Cause.** Under its new number the server was neither holder nor member, so `Recovery` ignored it. `Leftovers` passed over a silent group that had kept a holder, and never compared again.

**Fix.** From level 16 a group can restart from the log of a server that has a lost holder's name. At any level, the server [keeps each copy until it has compared it](../returning-servers-keep-a-checkpoint.md).

**Test.** `LostHolderReturnsTest.itsNewestDiskEndsTheWaitAfterARollback`, and `LeftoversTest`.

**Cost.** Disk, until the groups answer.
