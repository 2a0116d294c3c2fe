# Preliminary searches had no time limit in all

Status: fixed
Kind: crash or hang

**Found by** a tester of ranking.

**How it showed.** A search with 20 rescorers and no `timeout` got a 200 after 101 s.

**Cause.** Each step began the 30 s again, and none asked whether the client was still there.

**Fix.** All steps share one deadline, and end there as `timed_out`. When a read's client leaves, its claim on memory is abandoned, so no further step begins.

**Test.** `RunningSearchTest.aStepWithoutATimeoutEndsAsTimedOutAtTheLongestWait` and `StepsTest`.

**Cost.** A server that is alive but never finishes makes such a search time out, where it gave a partial answer after 30 s for each step. A step that has begun runs to its end on the servers.
