# A power cut just after a failover stops writes for 10 s more

Status: fixed
Kind: other

**Found by** `RejoinTest.recoveryDoesNotWaitForAMemberThatWasEvictedBefore`, once timed edits had changed the order of its messages.

**Cause.** A write from before a failover could be acknowledged when the new epoch's first entry was committed, and not yet applied. Only applying it stores that the epoch has committed.
If all members then lost power, the recovery outwaited the evicted member's leases, and the next write got a 500. Nothing was lost.

**Fix.** A leader acknowledges nothing until it has applied that entry.

**Test.** That one, unchanged.
