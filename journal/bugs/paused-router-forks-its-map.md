# A router that was paused through a restore of the map kept a map of its own for good

Status: fixed
Kind: wrong answer

**Found by** a developer, from a tester's lead.

**How it showed.** A router alone knew some versions of the map, and was paused. The coordinators went on from a backup and reached its version by other changes.
Afterwards it gave a 404 for a listing in a new index, listed pins that no other node had, and called a green cluster red.

**Cause.** It put the later steps of the restored map on top of its own versions. The leader compares its map with every server's, but knows of no routers.

**Fix.** A router that has heard nothing of the map for 2.5 s applies no step until it has seen a whole map (`Rejoining`). It takes that if it is newer. If it has the router's own version and differs, the router makes the leader skip ahead.

**Rejected.** Skipping ahead after every restart of most coordinators. The leader would no longer notice a running server's higher version, and would lose the drains and generations that it takes from that server's map.

**Fixed separately.** [Servers that were paused too](paused-server-forks-its-map.md), and [a router that is ahead of the restored map](paused-router-feeds-lost-steps.md).

**Test.** `ForkedMapTest.aRouterThatWasCutOffWhileAnOlderMapReachedItsVersionTakesThatMap`.

**Cost.** After a pause or a cut, a router fetches the whole map, and catches up one round trip later.
