# `declare-lost` accepted a running holder with a sound copy

Status: fixed
Kind: lost data

**Found by** a tester of the operator's procedures.

**How it showed.** Three holders died, and one returned on its disk. All three were declared lost, and the group went on empty. Its listings were only [set aside](running-holder-declared-lost.md).

**Cause.** A server that was up while its group was down was taken to have lost its copy. But it may be waiting for the other holders.

**Fix.** From level 16 it is asked, and the command is refused if it has a sound copy of such a group.

**Test.** `LostHolderReturnsTest.aHolderThatWaitsForTheOthersPassesForLostOnlyWithoutItsCopy`.

**Cost.** A holder on an old disk must be stopped before it is declared lost.
