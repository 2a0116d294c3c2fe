# A cut link made a write's refresh name a healthy server

Status: fixed
Kind: other promise

**Found by** a tester of the fixes.

**How it showed.** With the link cut between a router and one of nine servers, most writes with `refresh` reported a failed shard.

**Cause.** A write's refresh [passes over dead servers of other groups](refresh-waits-for-a-dead-group.md), and judged them by the direct link alone.

**Fix.** It passes over a server only if that also ignores a ping sent through another.

**Test.** `RefreshOverCutLinkTest`.

**Cost.** The first refresh to meet a dead group can take 0.2 s longer.
