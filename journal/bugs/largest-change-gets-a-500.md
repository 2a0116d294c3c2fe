# Large changes that cross stop the coordinators, and get a 500

Status: fixed
Kind: other

**Found by** `EndpointLimitsIT.theLargestRequestIsAnsweredOrRefused`, in one of four full runs of the tests.

**How it showed.** Four requests at once each added 1,000 aliases. After 9.6 s, three got "no majority of the coordinators answered; the change may yet be applied".
We suspected the other tests' load. But a new cluster on four idle cores did the same, and held four elections meanwhile.

**Cause.** The leader compared each wish of a request with each wish of every later one: a million pairs for two such requests. It did so on the thread that sends its heartbeats, and again for each retry.
So it lost its lead, and the next leader was given the same work.

**Fix.** `WishTree` looks wishes up by their paths. The same four requests take about 1 s. Beside 16 busy processes on those cores they take under 4 s, and there is no election.

**Test.** That one, unchanged. `WishTreeTest` compares the tree with trying every pair, and gives it requests with too many pairs to try.

**Cost.** In a request that has over 32 wishes with patterns, each pattern counts as `*`. It can then get a 429 for crossing a later request that it does not touch.
