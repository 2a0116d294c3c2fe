# The last of two members holds a search for over half a second

Status: partly fixed
Kind: other

**Found by** an independent reader of the tests of [timed edits](../timed-edits.md). The old rules answered within 100 ms.

**How it showed.** A group had two members in sync, an edit was committed, and one of them fell silent. A search of that share at the other took 1.1 s. No answer was wrong.

**Cause.** The silent one may have shown the edit. So the other polled it for a second, and then insisted on the edit.

**Fix.** In a pair, a member whose index has the edit insists after 50 ms. A leader then waits only for its last promise to end, which is at most 250 ms.
A follower must still wait 0.5 s, since the leader trusts its last echo for that long. A shorter trust would have busy leaders poll.
A leader that has not heard its follower apply the edit must [outwait that one's lease](one-of-two-copies-makes-searches-partial.md), which takes 4 to 10 s. So must either member, if the first search comes after the eviction.

**Test.** `TimedCoversTest.oneOfAPairCoversForTheOtherWithoutOutwaitingItsLease`. Open: `soDoesItsFollower` and `soDoesItsLeaderWheneverTheFollowerFallsSilent`.
