# A large bulk at a frozen router looked new, and undid later writes

Status: fixed
Kind: lost data

**Found by** a tester of the core under faults, and by a tester of the clients.

**How it showed.** A router behind a proxy that hides closes was paused for 4 s. A bulk of 150 KB waited for it. Its client gave up, and deleted one of the listings through another router. The bulk brought it back, in 6 of 6 runs.

**Cause.** The [earlier fix](held-write-slips-past.md) asked the kernel when a connection's last bytes came, once the request was read. Reading makes room in the socket, so the rest of a large request had just come. That fix had called this a limit.

**Fix.** The kernel is asked before each round of reads (`DatedReads`), and a request has the date of the round that brought its head.
The second tester suspected the same of a proxy that must first shake hands with a frozen router. So the time that earlier rounds had waited since the last request is taken off too.
A tester of that step found that it backdated the first request of a pooled connection, however long that had idled. It now takes a request that follows within 1 s. The earlier date decides only whether that request gives way, so a wrong guess costs a 429 and undoes nothing.

**Test.** `TwoRoutersIT.norDoesABulkThatWasTooLargeForThatSocket` and `norDoesOneWhoseHeadCouldEndOnlyAfterTheFreeze` failed without it.

**Cost.** One system call for each round of reads, so searches pay it too. A request that is pipelined behind a large one, or that a proxy sends again on a new connection, is still on its way to the router's machine.
