# A hung disk failed writes for as long as it lasted, while health was green

Status: fixed
Kind: crash or hang

**Found by** a tester of operations.

**How it showed.** With two copies on four servers, one file system was frozen. A third to half of the writes failed after 20 s each, health named nothing, and nobody was replaced.

**Cause.** A stuck member was evicted only if two would be left, though writes stop either way. Only its peers knew that it was stuck, so with no eviction neither health nor the coordinators heard of it.

**Fix.** Once a stall has outlasted a write's 20 s, a well member evicts the stuck one whatever is left. A server tells roll calls and probes that it is stuck, until its disk has synced again. Health names it, and the planner treats it as down.
An index that keeps failing holds up no write, so it is still evicted only if two would be left.

**Considered and dropped.** Evicting after 8 s would fail writes that a shorter stall only delays.

**Cost.** With two copies, a disk that stalls for over 20 s must rejoin its groups. `Heartbeat.stuck`, `Probe.Reply.stuck` and `Stuck` are new at level 16, and below that nothing changes.

**Limit.** A hung disk is noticed only once something is written to it.

**Test.** `HungDiskTest`, `FailoverTest.hangingDisksAreLeftOutThoughOneCopyRemainsAndLaterRejoin` and `GroupPlannerTest.aStuckServerIsReplacedAfterOneGracePeriodAndGetsGroupsWhenItWorksAgain`.
