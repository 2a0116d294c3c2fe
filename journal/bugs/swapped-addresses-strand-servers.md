# Servers that restarted on each other's addresses left the cluster red

Status: fixed
Kind: crash or hang

**Found by** a tester of assumptions.

**How it showed.** Three servers with host names and one port restarted with each other's IP addresses. Minutes later, a server or the router still had no map.

**Cause.** A node dialled the address that Java had cached, and the wrong node accepted. Retries kept that connection busy, so the name was never looked up again.

**Fix.** The hello names the address that was dialled, and any other node closes the connection. Names are cached for 2 s, and for 30 s more only while lookups fail.

**Cost.** A few bytes after the hello, which `2e4dda70` ignores. So the check holds only between upgraded nodes.

**Test.** `NettyNetworkTest.aNodeThatIsReachedUnderAnothersNameTakesNothing`.
