# A router that was frozen for under half a second brought deleted listings back

Status: fixed
Kind: lost data

**Found by** a tester of the fix for [writes that outlive their clients](write-outlives-its-client.md).

**How it showed.** A router was frozen for 0.3 s. Its clients gave up after 0.1 s, and deleted their listings through another router. 43 of 280 came back.

**Cause.** A permit ended only when the I/O thread had read the close, and a stall under 0.5 s put nothing in doubt. So a write could leave first.

**Fix.** A permit asks the kernel whether the connection is still established (`Hangups`). `IoStallWatch` stays for a close that waits behind unread data, which the kernel has not been sent yet.

**Test.** `HangupsTest`, which fails if only the channel is asked.

**Cost.** One system call each time that a write's permit is asked.
