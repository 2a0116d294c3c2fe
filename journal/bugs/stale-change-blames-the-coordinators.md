# A change that was never sent blamed the coordinators

Status: fixed
Kind: other promise

**Found by** a tester of the fixes.

**How it showed.** After a router's pause of 1 s, a change of mappings, settings or templates got a 500, "no majority of the coordinators answered", in place of a 503.

**Cause.** Its permit had ended, and the coordinators' client calls that an unknown outcome even before its first attempt.

**Fix.** `Coordination.submit` checks the permit first.

**Test.** `GivenUpChangeTest`.

**Cost.** None.
