# A relay with few frames waited for a frozen server, seconds after a slow spell

Status: fixed
Kind: other promise

**Found by** seed 90 of `FaultSimulationTest`, once [its first workload was back](../assumptions.md#the-changed-tests). A server froze 3.5 s after the last fault, and a search took over the 500 ms that the test allows.

**Cause.** A relay's average time for a frame moved only when a frame was answered. With few searches it still had 48 ms from the slow spell. The frozen server made two frames overlap, so the relay took the longest stride.
A strained relay asks nobody else until a request is 750 ms old.

**Fix.** The average fades once no frame has been answered for 250 ms. A relay in steady use is not affected.

**Test.** `RecentTimeTest`. The fix also changes what seed 90 draws, so its passing proves little. With the fading switched on only at the freeze, the same run passed.
