# A leader that loses large packets evicts its sound followers

Status: open
Kind: other promise

**Found by** a tester who recorded clients under faults.

**How it shows.** Packets over 400 bytes to and from one of five servers were dropped for 18 s under load. From the eighth second some searches named missing servers, and some gets and scrolls got a 503. Nothing was lost or wrong.
It showed in 2 of 4 such faults, and in 3 of 3 at `7b49efde`.

**Cause,** from the logs. Its heartbeats go on. Where it leads, it evicts both followers for taking no entries, and is left as the only copy, which routers cannot read.

**Fix.** None was tried. A leader whose every follower takes no entries, in all its groups, should resign instead.

**Test.** None yet.
