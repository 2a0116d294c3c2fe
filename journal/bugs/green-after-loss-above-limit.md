# Health is green with a word above 1.3x after a lost server is replaced

Status: open
Kind: balance

**Found by** a tester of large clusters.

**How it showed.** One of six servers was declared lost, and bulk deletes hollowed out a word while its last groups were copied. Health was green with the word at up to 1.97x, for 0.2 to 5.4 s, in 4 of 4 runs.

**Cause.** Writes claim no room while a member is away. After a return, the server's filling keeps health yellow until the words are level. A replacement owns no listings in the group, so nobody is marked as filling.

**Fix.** None was tried. A replacement could be marked as filling too, but in a large cluster many filling servers turn off the claims of all.

**Test.** `HealthTest.itIsNotGreenAtTheInstantThatALostMemberHasBeenReplaced` is expected to fail. It shows the missing yellow in the map, and counts no words.
