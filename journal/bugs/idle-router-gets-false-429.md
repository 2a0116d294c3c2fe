# An idle router's write was refused for a request that had ended before it began

Status: fixed
Kind: other

**Found by** a tester of the promises.

**How it showed.** A router had sent no write for 24 s. A request whose body took 0.7 s then got a 429 for the same client's previous write, through another router.

**Cause.** A router takes 2% off an old reading of a leader's clock, which dated the request up to 0.6 s early. The refusal was final.

**Fix.** If a new reading could change the outcome, the leader declines the attempt, and its reply brings one. That happens at most three times for a part, since a slow link makes every date vague.

**Test.** `HeldUpWritesTest.aRouterThatWasLongIdleGetsNoRefusalForAnEarlierRequest`.
