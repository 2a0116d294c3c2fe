# Health was green while a whole zone was down

Status: fixed
Kind: wrong answer

**Found by** a tester of the operator's tools.

**How it showed.** A zone was away for over 60 s, so its groups were copied within the other two, and health turned green. The manual's rolling restart went on to the next zone, which left some groups one copy.

**Cause.** Only zones with a running server counted as zones that a group should span.

**Fix.** A zone counts until its servers are drained or declared lost. Staying yellow for any server that is down was rejected: one of 2,000 always is, and its groups are whole again.

**Test.** `HealthTest.aZoneThatIsDownStillCountsUntilItIsDeclaredLost`.

**Cost.** A cluster that loses a zone for good is yellow until `declare-lost`.

A tester's script for the deletion of a sole disk waits for green with a zone down, and so no longer runs. With that wait changed, it loses none of its 1,200 listings.
