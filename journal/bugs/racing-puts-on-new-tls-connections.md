# Racing writes get 429s if each opens a TLS connection to a busy router

Status: open
Kind: other

**Found by** a tester of [the rule of bounds](../order-of-arrival.md).

**How it showed.** Six clients replaced one listing through two routers, on four full cores, and connected for each request. 63 of 251 writes got a 429, where `be0724e9` refused 30 of 448. With their connections kept, none of 1,314 did.

**Cause.** A connection's first request may have been made when its greeting came, so the router's part of the handshake is within its bounds. If that is over the window, nothing orders it against a write that came meanwhile.

**Attempt.** The client's part of the handshake no longer counts, which changed little here. Leaving out the router's part would end the refusals, and bring back [a loss](pipelined-request-redates-a-write.md).

**Test.** Open: `BoundsOfArrivalTest.aPlainWriteThatAnotherPassesDuringItsHandshakeIsAcknowledged`.
