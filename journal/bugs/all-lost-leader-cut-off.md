# After every coordinator's disk was lost, a leader that missed the running servers never got their map

Status: fixed
Kind: crash or hang

**Found by** a tester of the fix for [a leader that misses a few servers](leader-misses-a-few-servers.md).

**How it showed.** The new leader went on waiting for a server's map, though the other two coordinators reached the servers. No index could be created until the links returned.

**Cause.** A server that has kept running offers no map. The leader learns of it by its requests for new versions, and a follower did not pass those on.

**Fix.** While the map is lost, a follower tells the leader of each node that asks it.

**Test.** `LostMapTest.soItDoesThoughTheNewLeaderMissesThem` failed before. On real processes an index is now created while the links are cut.

**Cost.** None once there is a map.
