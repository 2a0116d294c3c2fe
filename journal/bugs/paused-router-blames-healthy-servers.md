# A router that was paused dropped hits, and named healthy servers

Status: fixed
Kind: other promise

**Found by** a tester.

**How it showed.** After a pause of 5 s, pages lacked hits and named every server, and gets failed with a 503.

**Cause.** A read's patience ran out during the pause, and the sweep came before the replies that waited in the sockets.

**Fix.** `ReadDeadline` leaves out whatever a gap between two sweeps has over 100 ms.

**Test.** `TroubledReadsTest.aRoutersPauseUsesUpNoneOfAReadsTime`.

**Cost.** A read can outlast its timeout by the length of the pause.
