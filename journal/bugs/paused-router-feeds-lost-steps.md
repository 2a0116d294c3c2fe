# A router that was paused through a restore of the map gave its lost steps to a server, or kept them

Status: fixed
Kind: lost data

**Found by** a tester of the fix for [a paused router](paused-router-forks-its-map.md).

**How it showed.** A router alone knew that an index was deleted, and was paused. The coordinators went on from a backup, and the index took writes. When the router resumed, a server fetched its steps, and the index was deleted with those writes.
If no server fetched them, a router whose version was above the restored map's kept its lost map.

**Cause.** A router that doubted its map still answered pulls, and its requests told servers that it was ahead. It also watched only servers, so the leader never heard of its version.

**Fix.** A router in doubt gives out no map. If a node answers it with a lower version, it names its own to the coordinators, and a leader that lacks it skips ahead.
The leader first asks the router for its map, and took no command for 10 s, since a router could not read that request. A router now refuses it at once. Only separate processes show that wait.

**Test.** `ForkedMapTest.aRouterThatWasCutOffWithLaterVersionsGivesThemToNoServerAndIsOvertaken`, and the tester's two scripts.

**Cost.** A router that has been out of touch, and has a version that no running server has, cannot pass it on while the coordinators are down. Its requests wait for them.
