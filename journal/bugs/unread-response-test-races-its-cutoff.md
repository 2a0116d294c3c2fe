# A test of unread responses raced its own cutoff

Status: fixed
Kind: test

**Found by** CI, on an overloaded machine.

**How it showed.** `HttpLimitsTest` got a 200 where it expected a 429.

**Cause.** One test checked that a client which does not read holds the budget, and that it is soon cut off. On starved cores the cutoff could come before the second request, which then rightly fitted.

**Fix.** It is two tests with the same assertions. The first gives the client all the time it needs, and the second keeps the short patience.

**Test.** `HttpLimitsTest.clientsThatDoNotReadHoldOnlyTheBudget` and `andAreCutOff`.

**Cost.** None.
