# An early timeout made a router drop listings from later answers

Status: fixed
Kind: wrong answer

**Found by** a tester of overload.

**How it showed.** After searches whose `timeout` was over before they started, later ones counted 2,946 of 3,000 listings and named no server, or the router exited.

**Cause.** Such a search was answered on its caller's thread, which changed the loop's table of owners. A lost update dropped a share for good.

**Fix.** The loop's timer answers it. `Loop.requireInLoop` is always on, and some 230 methods that change a loop's state call it first. Classes that hold no loop are reached through those that do.

The methods were chosen by recording, through all the tests of real processes, which ran on their loop. Those that ran elsewhere are meant for any thread. Most methods that only read are not checked, nor are private callbacks.

**Test.** `ExpiredSearchIT` got a 500 with the checks and without the fix. `ThreadLoopTest` covers the check.

**Cost.** One comparison for each checked call.
