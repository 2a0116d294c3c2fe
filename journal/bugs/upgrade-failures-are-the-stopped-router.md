# `bin/try-upgrade` counted searches of a stopped router as failures

Status: fixed
Kind: other

**Found by** a tester of restarts.

**How it showed.** 3.7% of an upgrade's searches failed, in a row called "(no fault)". All had gone to the router that was being restarted.

**Cause.** `verify` picks routers whatever their readiness, and counted every status but 200 as failed. So the figure could not be held to any limit.

**Fix.** A refused connection and a stopping router's 503 are counted in a column of their own. The script notes its restarts. It fails on any other failed or incomplete search, and on a router that is away outside a router's restart.

**Test.** `AvailabilityTest`, and the script by hand. From 0.3.0, on four overloaded cores, 3,654 of 43,677 searches went to a stopped router, and no other failed or was incomplete.
It exited with 3, since one look at a server's return [showed 1.302x](unlevel-at-a-return.md). Every other promise held.

**Cost.** None.
