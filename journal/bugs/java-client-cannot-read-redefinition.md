# The official Java client threw on a finished redefinition's task

Status: fixed
Kind: other

**Found by** a tester of the clients.

**How it showed.** `tasks().get` in opensearch-java 3.9 threw `Missing required property 'TaskResponse.batches'`, though the redefinition had succeeded.

**Cause.** The client reads every task's `response` as a reindex's.

**Fix.** The task's response has a reindex's counters too. `total` is the listings indexed, and the other counts are 0.

**Test.** `RedefinitionIT.theOfficialClientReadsTheTaskOfOneThatHasEnded` failed without it.
