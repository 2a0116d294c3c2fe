# A leading coordinator that heard only its own machine's servers kept the lead

Status: fixed
Kind: crash or hang

**Found by** a tester of the fix for [a leader that was cut off from all servers](leader-cut-off-from-the-servers.md), in the code. A tester of the core then showed it on six servers, where half of all writes were refused for as long as the cut lasted.

**How it showed.** The leader heard its peers and one server of three. It marked the other two down, and took no eviction from them.

**Cause.** It asked for a second opinion only when no server at all answered.

**Fix.** After any unanswered probe it probes up to 32 servers. If another coordinator hears twice as many of those, it steps down.
`SocketIdentity` also keeps a resignation when the disk fails just then, which was read in the code and has no test.

The changed order of random draws made `MapSpreadTest` fail, with a weakness of its own: a server below 40 dead ones tried six of them, for 15 s, before it asked a coordinator. It asks one at its fourth try.

[Passing calls on](leader-misses-a-few-servers.md) has since replaced the stepping down.

**Test.** `CutOffLeaderTest.soTheyDoIfItStillHearsItsOwnMachine`.

**Cost.** Up to 32 more probes every half second while a server is down. A leader that is cut off from fewer than half of the servers stays.
