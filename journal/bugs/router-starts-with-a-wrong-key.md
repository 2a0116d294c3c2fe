# A router started with a key that is not its certificate's

Status: fixed
Kind: other

**Found by** a reader of the code.

**How it showed.** The router listened, and no client could connect.

**Cause.** Netty loads a certificate and a key without comparing them.

**Fix.** `Https` makes one handshake in memory before the router listens. That works for any kind of key.

**Test.** `HttpsTest`.

**Cost.** Milliseconds at each start.
