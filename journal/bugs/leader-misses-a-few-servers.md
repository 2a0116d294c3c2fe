# Servers that missed only the leading coordinator could not evict a failed peer

Status: fixed
Kind: crash or hang

**Found by** a tester of the fix for [a leader that hears few servers](leader-hears-only-its-own-machine.md).

**How it showed.** The leader was cut off from two of six servers, and the third member of their group was killed. After 64 s, 98 of 600 writes still failed, and searches were partial.
With the cut alone, health was red though every write was taken. A router that missed only the leader could create no index and map no field.

**Cause.** Only the leader takes a proposal and probes servers, and each call had one way to go. The leader stepped down only for a coordinator that heard twice as many servers.

**Fix.** After a call between the leader and a node has failed, the next ones try the direct way and every other coordinator at once (`Bypass`).
That covers proposals, tickets, probes and the comparing of maps. A follower also passes a server's offer of its map on.
A command is still sent once, by the way that first answers a knock, and the leader itself replies, so tickets and confirmed maps mean what they did. Leases never involved the coordinators.

Stepping down for a coordinator that hears more (`SecondOpinion`) became needless, and is deleted. No choice of leader helps if each coordinator misses some server.
Sending a command by every way was rejected: the refusal of a second copy could overtake the success of the first.
At first probes knocked too. A starved server then had to answer twice in a row, or was marked down.

**Test.** `CutOffLeaderTest`, where 11 cases failed before, and `LostMapTest.serversThatTheLeaderMissesStillMendAnOlderMapAndConfirmIt`.
On real processes, with two servers and the router cut off from the leader, an index was created in 1.4 s, and no write failed when a third server was killed.

The changed order of random draws made one search of `OutageTest` last 5.5 s, longer than its version of the map is kept. A real router then searches again, and the simulator's did not.
It now does so once, and only for a search that is as old as that.

**Cost.** The first call after a cut fails, and the others take a second hop, and commands a knock. A dead server is probed through each coordinator.
Nothing changes while calls succeed. Health stays yellow at a router that misses a coordinator.
