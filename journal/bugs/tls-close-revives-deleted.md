# Over HTTPS, a write was applied after its client had closed

Status: fixed
Kind: lost data

**Found by** a tester of the clients.

**How it showed.** Python's async client timed out at a paused router, and deleted the listing through another. It came back in 9 of 10 runs, and never over plain HTTP.

**Cause.** That client ends the TLS session, and keeps the TCP connection until it has read the answer. The router looked only at TCP.

**Fix.** The end of a TLS session closes the connection. Nodes' own connections carry no permits.

**Test.** `HttpsTest.aClientThatClosesOnlyItsTlsSessionHasHungUp`.

**Cost.** A client that half-closes TLS gets no answer, as one that half-closes TCP gets none.
