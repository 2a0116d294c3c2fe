# After a fork, the kept side carried on the other side's log

Status: fixed
Kind: wrong answer

**Found by** a tester, on real processes.

**How it showed.** An operator stopped the given-up side's coordinators before its servers. The kept side then shipped under the other's label, and a restore to `latest` gave a 200 with both sides' writes. It showed in 5 of 15 repositories.

**Cause.** A router was retrying its note of a shipped file when it took the kept side's map. Each attempt named the history of the map of the moment, so the kept side's coordinators took the note, which later proved the wrong log.

**Fix.** `RemoteCoordinators` keeps the history under which a command was submitted, through retries, relays and the resending of orders. Once the node's map lacks it, the outcome is unknown and no attempt follows.
`BranchWitnesses` are of one history too, so a file is announced only to the side that knew the one before.

**Test.** `DeclaredLostTest.aCommandThatWaitsWhileItsRouterChangesSidesIsNotAppliedByTheOther`.

**Cost.** A request that is under way as its router changes sides gets a 500. A server whose relay has an older catalog publishes to the coordinators directly.
