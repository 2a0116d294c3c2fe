# One bad bit hid most of a returning server's writes

Status: fixed
Kind: lost data

**Found by** a tester of [returning servers](../returning-servers-keep-a-checkpoint.md).

**How it showed.** The groups went on empty, and a lost holder returned with a bad bit in its write-ahead log. About 130 of its 400 listings were set aside.

**Cause.** What a rescue reads past the damage is kept as spares, which were not compared. A flawed copy was not compared at all while its group had another holder, even a silent one.

**Fix.** A flawed copy is compared whenever a sound one would be, in the newest version of each id among its log, listings and spares.

**Test.** `LeftoversTest.writesThatFollowABadBitInTheLogAreSetAside`.

**Cost.** As after any rescue, the files may have a listing whose tombstone an early release forgot.
