# Servers that miss only the leading coordinator cannot evict a failed peer

Status: open
Kind: crash or hang

**Found by** a tester of the fix for [a leader that hears few servers](leader-hears-only-its-own-machine.md).

**How it shows.** The leader was cut off from two of six servers, and the third member of their group was killed. After 64 s, 98 of 600 writes still failed, and searches were partial. It was run once.
With the cut alone, health was red though every write was taken.

**Cause.** Only the leader takes a proposal, and it steps down only for a coordinator that hears twice as many servers.

**Fixes left to try.** A following coordinator could pass proposals and probes on. That was not tried.

**Test.** `CutOffLeaderTest.aServerThatOnlyTheLeaderMissesStaysUpAndCanPropose`, marked as a known bug.
