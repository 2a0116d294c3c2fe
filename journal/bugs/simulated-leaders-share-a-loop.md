# The placement simulator's leaders raced on one loop

Status: fixed
Kind: test

**Found by** CI.

**How it showed.** `SimulationTest` failed in one run of two, with a `NullPointerException` inside a `TreeMap`.

**Cause.** Leaders write in parallel, and a refused claim sets a timer on the loop that they share.

**Fix.** Setting and cancelling a timer take a lock. Timers of one instant may still run in either order.

**Test.** None is aimed at it.

**Cost.** None.
