# A search waited 30 s for replies that were lost with a connection

Status: fixed
Kind: crash or hang

**Found by** a tester of the manual's caveats.

**How it showed.** Large packets from two of three servers were dropped for 8 s. A search for 300 hits took 30.2 s, though the cluster was well after 9 s.

**Cause.** The servers' ends timed out, since they had unacknowledged bytes. The router had none, sent nothing more on that connection, and so never heard.

**Fix.** TCP keepalive, every 2 s of silence. The probe meets a reset, and the calls on that connection fail and are made again. It covers every kind of call.

**Test.** `NettyNetworkTest.theKernelProbesBothEndsOfASilentConnection` reads the kernel's timers. Dropping packets needs root, so that was run by hand.

**Cost.** Two small packets every 2 s on a silent connection, which closes after a minute anyway.
