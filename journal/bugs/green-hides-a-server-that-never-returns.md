# Fault tests passed although a server never came back

Status: fixed
Kind: test

**Found by** asking what each changed test still shows. No release had it.

**Cause.** `verify`, `bench --event` and several integration tests took green health for recovery. Health became green beside a retired server, which is one that is down and that others have replaced. So a server that ran but never rejoined after a fault failed none of them.

**Fix.** They wait with `LocalCluster.awaitRecovery`, for green with no server down. The simulator's `unrest` names retired servers.

**Test.** `ReadinessTest.aGreenClusterHasNotRecoveredWhileAServerIsDown`.
