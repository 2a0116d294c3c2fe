# A client that read slowly but steadily was cut off

Status: fixed
Kind: other

**Found by** a tester of overload.

**How it showed.** A client read a page of 7.7 MB at 30 kB a second, and the connection ended after 4.2 MB.

**Cause.** The router saw progress only when the socket became writable. Linux says so once a third of a buffer of up to 4 MB is free.

**Fix.** Before it closes a connection for not reading, the router asks the kernel when it last sent new bytes there.
`TCP_NOTSENT_LOWAT` was not chosen, since it would keep more of every large response in the router's memory.

**Test.** `HttpLimitsTest.aClientThatReadsSlowlyButSteadilyGetsItsWholeResponse`, which fails without the fix.

**Cost.** None. It needs epoll. A client's kernel asks for more in steps of 64 kB or more on loopback, so a very slow reader can still miss the 3 s that apply while memory is short.
