# `drain --wait` said that a full server held nothing, and never ended for a dead one

Status: fixed
Kind: wrong answer

**Found by** a tester of the manual's procedures.

**How it showed.** Through a router with no map it exited 0 at once. For a server that was killed, it was still waiting after 110 s.

**Cause.** It took a server's absence from any status for the end, and only a running server is ever retired.

**Fix.** The drain's reply has the map's version, and older statuses are passed over. A server that is down for ten looks ends the wait with exit 1 and the two ways on. It is not retired unasked, since it may come back and finish.
`status` says "unknown", not "none", of the indexes of a router that knows no server.

**Test.** `DrainCommandTest`.

**Cost.** None.
