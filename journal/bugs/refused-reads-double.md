# Reads of a group's last member doubled until the router's heap was full

Status: fixed
Kind: crash or hang

**Found by** `FaultSimulationTest`, which ran out of memory in seeds 21 and 204 once other changes had shifted their faults.

**How it showed.** A group had one member in sync, whose refusals took longer than a hedge waits. The router's messages named the same id more often in each round.

**Cause.** An id was asked for again when a message to its *last server* was late or refused. With one member every message goes there, so each was acted on twice: when it was overdue, and when it was refused.

**Fix.** An id remembers its last *message*, and only that one can have it asked for again. Any message's answer still counts.

**Test.** `FetchedVersionsTest.anIdThatTheLastMemberRefusesLateIsNamedOnceInEachMessage`, which never ends without the fix. A first try, with three members, passed without it.
