# `load` gives up on a dead router while the one that is resting is well

Status: fixed
Kind: other

**Found by** a tester of the fix for [a frozen router](frozen-router-in-url.md), which caused it.

**How it showed.** In `load --url A,B`, with B behind a TCP forwarder, A was frozen for 63 s and came back. Then B was killed. The load gave up after 120 s with 12,012 of 150,000 rows, while A was green.

**Cause.** A router on which a request had timed out rested for five minutes, and a batch's patience is two. Only a timeout or a refused connection took a request away from B, and the forwarder accepted and closed.

**Fix.** `Retry` ends all rests whenever it waits after a failure that is no timeout. That covers a broken connection, an error status, and a 200 whose items or shards failed, in `export` too.

**Test.** `BulkSenderTest.aRouterThatTimedOutTakesOverWhenTheOtherFails`, for each of those three. The tester's load ended 14 s after B's death, with every row.

**Cost.** On a cluster that also refuses requests, a path that passes probes and no pages gets its turns back early. Each can take 60 s, and two in one batch end the command.
