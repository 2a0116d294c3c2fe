# One index's outage made another's searches partial

Status: fixed
Kind: wrong answer

**Found by** a reader of the code. It was shown in the simulator, and not on real processes.

**How it showed.** After a share of one index had been refused for a while, a search of another gave up on that share at its first refusal, and named its servers.

**Cause.** `Outages` remembered shares without their index.

**Fix.** It remembers both.

**Test.** `FanOutTest.anotherIndexsLastingOutageCutsNoWaitShort`.

**Cost.** A lasting outage is waited for once for each index.
