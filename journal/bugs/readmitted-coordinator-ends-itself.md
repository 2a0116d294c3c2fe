# The coordinators could hang in an election after all their disks were lost

Status: fixed
Kind: crash or hang

**Found by** a tester of the fixes to the coordinators.

**How it showed.** All three were declared lost, back to back. In 4 of 67 recoveries one joined the new leader, and then both stayed at "is electing a leader" for good.

**Cause.** The leader still had the operator's word when it admitted the new member, and removed it. That member had not yet seen itself listed, so it asked again with the same store, and was admitted and promoted.
MicroRaft ends a node that replays its own removal, so one of two voters ended at every start.

**Fix.** A coordinator asks again with the same store only while the roster is the one that it made that store for.

**Test.** `RefoundingTest` failed without it. A first test, which paused the new member while it was declared lost, passed on the old code and was dropped.

**Cost.** Two that join at once may each make a fresh store once more.
