# A paused node could still read a request

Status: fixed
Kind: test

**Found by** CI.

**How it showed.** `TwoRoutersIT.norDoesOneWhoseHeadCouldEndOnlyAfterTheFreeze` got `deleted` where it expected a refusal.

**Cause.** `NodeFolder.pause` returned once SIGSTOP was sent. A process stops only when the thread that takes the signal gets a core, and its other threads run until then. The router had read the request's first bytes before it froze, so they had never waited. On two crowded cores that happened in 2 of 150 pauses. CI kept no log that proves it for its run.
The first guess was that the test's probe outlasted the second within which a request must follow. The slowest of 550 probes took 40 ms.

**Fix.** `pause` waits until the kernel shows the process as stopped, as `kill` and `stop` wait for their effect. With that wait, none of 400 pauses let a read through. `verify` and all other tests that pause a node get the same. The test that failed is unchanged.

**Test.** `NodeFolderTest.aStarvedNodeHasStoppedByTheTimeThatItIsPaused` failed without it.

**Cost.** A pause can take 25 ms longer.
