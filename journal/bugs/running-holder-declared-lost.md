# A server that ran on after it was declared lost set nothing aside

Status: fixed
Kind: lost data

**Found by** a tester of the operator's procedures.

**How it showed.** Three holders were declared lost while one ran on its sound disk. After its restart, none of 400 listings was in the cluster or set aside.

**Cause.** It stored the later maps, in which it was no holder, and could delete its copies.

**Fix.** A server that is gone stores no map, and deletes no copy of which it was a holder. It compares those with their groups, and restarts if it has set anything aside, so that health can say so.

**Test.** `ReturnedServerIT.oneThatRanOnAfterItWasDeclaredLostNeedsNoRestart`.

**Cost.** None.
