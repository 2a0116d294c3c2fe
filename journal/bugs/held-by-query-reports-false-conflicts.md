# A delete by query that was held up counted earlier writes as conflicts

Status: fixed
Kind: wrong answer

**Found by** a recorded run under faults. Near a router's fault, a delete by query reported 12 conflicts for writes that had been acknowledged 1 ms before it was sent.
With `conflicts=proceed` that is a 200, and the listings stay.

**Cause.** A leader knows only a span in which the request came, and judged it by the span's start. Once the span passed 0.25 s, earlier writes looked later. Three things widen it:

- 2% of the age of the router's reading of the leader's clock. The leader asked for a new reading only if this part alone passed 0.25 s.
- 2% of the request's own age.
- The time that a group's clock loses when its leader changes.

Tests show each of them. Which one the recorded run met is not known.

**Fix.** The leader asks for a new reading whenever the whole span is too wide, and returns both of its ends. A match that was last written after the span is a conflict.
One that cannot be placed is kept, and stops the request with a 503, or a 500 if it has deleted others. Sent again, the request has a new date.

Deleting such a match would be unsafe: it may be the work of a client that had given up. A narrower margin for drift would help only with the first two.

**Test.** `WritesByQueryTest.norWhenItsRouterThenStalledForSomeSeconds` and `afterALongStallOrALossOfTimeItKnowsWhichWritesItCannotPlace`, and `UnloggedOutcomesTest.aDeleteByQueryJudgesAHitByItsStamps`.
