# A relay took its one frozen server for a general shortage of time

Status: fixed
Kind: other promise

**Found by** CI.

**How it showed.** In seed 234 of the fault simulation, a search took over 0.5 s while one server was frozen. Other changes had reshuffled the seeds.

**Cause.** A frame that most servers have not answered lengthens the stride, and at the longest stride nothing is asked twice until a peer is gone. This relay's range had one server, which was thus most of them. A first guess, that old searches had emptied the budget, was wrong.

**Fix.** A frame for one owner does not count while it is unanswered. The change reshuffles the seed too, so it was also switched on only at the freeze, and the same run then passed.

**Test.** `FaultSimulationTest`, which no longer reaches that state by this seed. No test is aimed at it.

**Cost.** None.
