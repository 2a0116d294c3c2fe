# While one index was rebuilt, the others refused writes by query

Status: fixed
Kind: other

**Found by** testers of recovery and of the core.

**How it showed.** After a restart, one slow index took 95 s to be ready. Meanwhile a delete by query in another got a 503, and each write with `refresh` waited 10 s and named servers.

**Cause.** A refresh waited for every index of a server.

**Fix.** It names its indexes, and passes over any other that is not ready.

**Test.** `RejoinTest.aRefreshWaitsForAnIndexThatIsNotReadyOnlyIfItIsMeant`, and `anIndexThatIsNotReadyKeepsNoOtherFromAnswering` for the real indexes.

**Cost.** None.
