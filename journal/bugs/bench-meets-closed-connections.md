# `bench` used connections as the router closed them

Status: fixed
Kind: other

**Found by** a tester of overload, who was tracing [the searches that failed above the peak](searches-fail-above-the-peak.md).

**How it showed.** If answers slowed down 30 s after `bench` had opened its connections, up to six searches failed with a reset.

**Cause.** `bench` opened spare connections and sent nothing on them. A router closes those after 30 s, all together, and a search that is on its way then is lost.

**Fix.** Each spare connection sends a request as it opens. `bench` also drops a connection at half of either of the router's limits: 15 s unused, or 5 minutes idle.

A client that opens a connection only to send a request cannot meet the first limit. Any client can meet the second, as with every HTTP server that closes idle connections.

**Test.** `SearchClientTest`, which fails without the fix.

**Cost.** One request for each connection, before the measuring begins.
