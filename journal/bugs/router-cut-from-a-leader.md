# One cut link makes a router refuse a third of its writes

Status: open
Kind: other

**Found by** a tester who checked a record of clients against the promises.

**How it shows.** With only the link between one router and one of three servers cut, a third of that router's writes get a 503 for as long as the cut lasts. Its health is yellow, which says that every group can be written.

**Cause.** A write goes straight to its leader, with no detour. The leader's peers hear it, so it keeps the lead. `Health.withSilent` counts the machines that answer, whether or not the leader does.

**Fixes left to try.** Send the attempt through another member, or let health be red. Neither was tried.

**Test.** `GivenUpWritesTest.aWriteGetsRoundACutLinkToItsLeader`, marked as a known bug.
