# `export` waits for ever if a router goes silent in the middle of a reply

Status: fixed
Kind: crash or hang

**Found by** a tester of the operator's tools.

**How it showed.** A proxy in front of one of two routers went silent half way through a page. `export` was still waiting after 300 s. With the connection closed there, it went on.

**Cause.** The HTTP client's timeout ends with the head of the reply, and nothing bounded the body. All commands share that client.

**Fix.** A body that pauses for as long as the request's timeout fails as a timeout, and [that router is passed over](frozen-router-in-url.md). A bound on the whole reply was rejected, since a large page on a slow link could never arrive.
The requests that `bench` and `simulate` send without waiting are left as they were.

**Test.** `ClusterClientTest.aReplyThatStopsPartWayTimesOut`.

**Cost.** A timer for each reply.
