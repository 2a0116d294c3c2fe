# A router that could not reach the first server ranked nothing

Status: fixed
Kind: crash or hang

**Found by** a tester of the core under faults.

**How it showed.** With that one link cut, a restarted router gave every `match` search a 503 after 12 s.

**Cause.** Statistics came only from the root, which stays the root while the coordinators reach it.

**Fix.** The router asks the other keepers when the root does not answer.

**Test.** `KeepersTest.aRouterThatCannotReachTheRootHasThemFromAnotherKeeper`.

**Cost.** None. Such a router's first ranked search still waits for one call to fail.
