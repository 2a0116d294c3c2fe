# One search stopped a router's other searches for minutes

Status: fixed
Kind: crash or hang

**Found by** a tester of ranking.

**How it showed.** A histogram of 60,000 empty buckets with 99 `percentiles` got no reply, nor did plain searches after it.

**Cause.** To count buckets before any is sent, the router wrote all 1.2 billion values to nowhere, without a limit, on a thread that other searches need.

**Fix.** That walk is held to the limit on a response's size, and ends when its request has. It runs on a virtual thread that gives way, for several indexes too.

**Test.** `RunningSearchTest.aggregationsThatNoResponseCouldHoldAreNotWalkedToTheirEnd`.

**Cost.** A change of threads for aggregations over several indexes.
