# Running tests side by side

**Problem.** `bin/check` took 1,830 s on 32 cores and kept under three of them busy.

| Option | Outcome |
|---|---|
| JUnit's parallel threads in one JVM | Not tried. Tests share a cluster, the metrics registry and small heaps within a JVM. |
| **A JVM for each two cores for unit tests, and for each four for integration tests** | 474 s for the same tests, beside other work. No test changed. |

A cluster's leases run in real time, so it gets four cores. On 2 cores both counts round up to one, which is the old order.
Integration tests have a limit of 15 minutes each. It runs them on a separate thread, since one that waits for a process ignores an interrupt.
