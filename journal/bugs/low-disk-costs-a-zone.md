# A server that is added beside a low disk takes groups out of a zone

Status: fixed
Kind: other

**Found by** a tester, in a growth with 20M listings.

**How it shows.** Three servers were in three zones, and one disk was 88% full. A fourth server was added in another of those zones. Six of 24 groups then left the low server's zone, and had two copies in one. Health was yellow until that disk had room.

**Cause.** Evening out asked only that the joiner had fewer groups. It relied on the chooser to keep zones apart, which counts only zones that have an ample disk.

**Fix.** No change for evenness may lessen a group's zones.

**Test.** `GroupPlannerTest.aServerThatIsAddedBesideALowDiskTakesNoGroupOutOfItsZone`.

**Cost.** A server with a low disk is relieved only by one in its own zone, or once it is full.
