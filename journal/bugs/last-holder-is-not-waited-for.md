# The steps for a damaged group threw away its only copy

Status: fixed
Kind: lost data

**Found by** a tester of storage.

**How it showed.** Two servers lost their disks, and the third had one bad byte. Each was stopped, declared lost and started again, the third last. The group went on empty, and lost 273 listings, not one.

**Cause.** A group goes on as soon as its last holder is declared lost, and that holder is stopped at that moment.

**Fix.** While the group is down, a member that is empty or behind a flawed copy becomes doubted at that copy's point, and pools its listings. So every holder has everything before the first is declared lost.
Waiting for the last holder's name to return was rejected: it may never, and no timeout is safe.

**Test.** `MendingTest.theOnlyCurrentCopyCountsThoughItsHolderIsDeclaredLostLast`. The tester's script and its control hold.

**Cost.** Such a member takes a whole copy afterwards, even if a sound disk comes back.
