# A replaced root gave high caps to a server that had just started

Status: fixed
Kind: balance

**Found by** `PromiseUnderFaultsTest`, when the timing of statements changed.

**How it showed.** A server held a cap of 11,095 where the promise allowed 10,622.

**Cause.** A root that has yet to hear of its successor takes all the servers for late, and leaves them out. A server that restarts has forgotten the newer term, so it joined the old one, where the mean was nearly its own count.

**Fix.** A server that has no terms yet takes none from a root that leaves servers out, for 3 s. By then the successor has reached it, or has found it late and turned health yellow.

**Test.** `LedgerTest.aServerThatHasJustStartedTakesNoCapsFromAReplacedRoot`.
