# An idle cluster refused most of a bulk of uneven edits

Status: partly fixed
Kind: balance

**Found by** a tester of balance.

**How it showed.** One bulk added a word to 1,500 listings of one of six servers. After 120 s, 1,200 edits got a 429, though all fit at 1.2x.

**Cause.** Every edit needed room on that one server. The quickest leaders took it, so the word stayed in their groups and never reached the others' members. Chance also gave some pairs of servers few groups to share.

**Fix.** `EditJudge` moves the listing of a waiting edit to a member that has room for the edit. It does not have the word yet, so it needs none of the full server's room. `EvenLayout` evens out the pairs.

That was not enough where the edits also took away an earlier word that was as tight: one group's edits starved, and 55 to 257 were refused.
Moves in flight kept that word's credit out of the bank, so they are now forced from 2% under the limit, and none is made between nearly equal servers.
And a bulk waited on only while writes at its own leader found room. A stuck word's changing cap now shows that others do.

**Still open.** With both words at best near 1.26x, the last 221 of 2,235 such edits stood still for 15 s and were refused, on green. The cause is not established, and no test shows it.

**Test.** `PlannerTest.listingsWhoseEditsWaitMoveToTheRoomThatThereIs`.

**Cost.** Such a bulk is still slow, since the cap can only follow the mean in steps of 7%: 10 to 25 s on a busy machine.
