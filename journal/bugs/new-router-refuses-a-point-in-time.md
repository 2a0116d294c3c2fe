# A router that had just started refused to open a point in time

Status: fixed
Kind: other promise

**Found by** seed 0 of the simulation of points in time under random faults.

**How it showed.** A 400 said to finish the upgrade, on a cluster that was at level 17.

**Cause.** The router read the feature level before it had a map.

**Fix.** It first looks up the index, which waits for a map.

**Test.** `ScrollSimulationTest.soDoesAPointInTimeThatIsPagedByFrom`.
