# A server that only one following coordinator reached was never marked down

Status: fixed
Kind: crash or hang

**Found by** a tester of the fix for [a leader that misses a few servers](leader-misses-a-few-servers.md), which caused it.

**How it showed.** A server lost every link but one, to a following coordinator. It stayed up, so its groups kept two copies for 5 minutes, a redefinition never ended, and no index's creation was acknowledged.

**Cause.** `Prober` took an answer through any coordinator as proof that the server was up. Changes to indexes wait for every server that is up, and ask it by way of other servers.

**Fix.** If a server is in sync nowhere and the leader misses it directly, the leader asks three working servers whether they reach it (`IndirectProbes`). If some miss it and none reaches it, the probe counts as unanswered.
Probing such a server only directly was rejected: one that restarted while it missed only the leader could never have rejoined its groups.

**Test.** `WalledOffServerTest.itIsDownAndIsReplacedWhileNoOtherServerReachesIt` failed before. On real processes the redefinition now ends, and the creation is acknowledged.

**Cost.** Three more calls for each probe of such a server, and none otherwise. A server that the leader itself reaches is up as it always was, whoever else misses it.
