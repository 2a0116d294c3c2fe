# A lost report stops a group's writes while it is searched

Status: fixed
Kind: crash or hang

**Found by** the fault simulator, in [timed edits](../timed-edits.md) before they were released.

**How it showed.** In a chased seed with lost messages, a group of two took no write after the faults had ended.

**Cause.** The follower's report that it had released an edit was lost. A leader asks again once it has sent nothing for 150 ms, but it renewed its promise at least every 125 ms, and a renewal gets no answer.

**Fix.** A renewal puts off no probe. Every other message either asks for an answer or has news that brings one.

**Test.** `TimedEditsTest.renewalsDoNotKeepALeaderFromAskingForALostReport`, which failed before.
