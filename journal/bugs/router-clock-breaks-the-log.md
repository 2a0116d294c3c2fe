# A jump of a router's clock put rounds out of order

Status: fixed
Kind: lost data

**Found by** a tester of power cuts and clocks. `latest` gave 600 of 2,300 listings after a jump ahead, and found a gap after a step back.

**Cause.** Rounds were named, and so ordered, by the router's clock alone.

**Fix.** A name is later than every earlier round's and every snapshot's start. `latest` follows the marks through all rounds.

**Test.** `ShippedLogTest.roundsFollowOneThatAFastClockNamed`.

**Cost.** None. Rounds that an earlier release stored out of order can still show as a gap.
