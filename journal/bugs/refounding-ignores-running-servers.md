# After the loss of every coordinator, the new ones never took the map from running servers

Status: fixed
Kind: crash or hang

**Found by** a tester of storage.

**How it showed.** After the manual's steps the leader waited for a map for good, and health was green. No index could be made, and no dead server evicted.

**Cause.** Only a server that has just started, or has refused a map, offers its own. The test restarted every server.

**Fix.** A leader with no map fetches it from any node that asks for a newer version. Until then it does not count as working, so health is yellow.

**Test.** `LostMapTest.withEveryStoreLostTheMapComesFromServersThatKeptRunning`. The tester's script and its control hold.

**Cost.** None.
