# A leader that loses large packets evicts its sound followers

Status: fixed
Kind: other promise

**Found by** a tester who recorded clients under faults.

**How it shows.** Packets over 400 bytes to and from one of five servers were dropped for 18 s under load. From the eighth second some searches named missing servers, and some gets and scrolls got a 503. Nothing was lost or wrong.
It showed in 2 of 4 such faults, and in 3 of 3 at `7b49efde`.

**Cause,** from the logs. Its heartbeats go on. Where it leads, it evicts both followers for taking no entries, and is left as the only copy, which routers cannot read.

**Fix.** When one follower has taken no entries for 8 s and every other for 4 s, and their heartbeats say that they are well, the leader leaves the set. If it is the two followers that lose packets, the group is left with them, and takes no writes, as it would have taken none with the leader alone.

**Test.** `FailoverTest.aLeaderWhoseEntriesReachNobodyLeavesAndEvictsNoFollower`. No real packets were dropped.
