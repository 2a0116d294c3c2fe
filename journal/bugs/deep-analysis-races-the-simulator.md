# Large analysis on a real thread can break a simulated run

Status: fixed
Kind: test

**Found by** the full test run, once, on full cores.

**How it shows.** `ForgivingSearchesTest` ended in a `NullPointerException` in the simulator's queue of events. No real node is affected.

**Cause.** Analysis that is large or deep is done again on a real thread, while its caller waits for a future. The simulator takes such a wait to be for one of its own events, and goes on. The real thread then woke the caller, and so added an event while the simulator took one. That also made such runs depend on real time. A record of the threads that add events in that test showed this one alone.

**Fix.** The caller waits on a semaphore, for which the simulator stands still.

**Test.** `DeepWorkTest`.
