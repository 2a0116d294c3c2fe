# A lost server that returned under restored coordinators stood idle

Status: fixed
Kind: other

**Found by** a tester of [forks](../forked-maps.md).

**How it showed.** A server was declared lost, the coordinators were put back to before that, and the server started first. Once the others had started it logged that it could be stopped, and groups stayed at two copies.

**Cause.** The old map gave it its old number, which the merge marked as gone. A run never registers twice.

**Fix.** A server that finds its number gone under another run's name ends its run, and the next one joins as a new server.

**Test.** `CoordinatorsIT.aServerThatAnOldMapTookInJoinsAsANewOneOnceItsLossIsKnownAgain`.

**Cost.** None.
