# An idle cluster refused most of a bulk of uneven edits

Status: fixed
Kind: balance

**Found by** a tester of balance.

**How it showed.** One bulk added a word to 1,500 listings of one of six servers. After 120 s, 1,200 edits got a 429, though all fit at 1.2x.

**Cause.** Every edit needed room on that one server. The quickest leaders took it, so the word stayed in their groups and never reached the others' members. Chance also gave some pairs of servers few groups to share.

**Fix.** `EditJudge` moves the listing of a waiting edit to a member that has room for the edit. It does not have the word yet, so it needs none of the full server's room. `EvenLayout` evens out the pairs.

That was not enough where the edits also took away an earlier word that was as tight: one group's edits starved, and 55 to 257 were refused.
Moves in flight kept that word's credit out of the bank, so they are now forced from 2% under the limit, and none is made between nearly equal servers.
And a bulk waited on only while writes at its own leader found room. A stuck word's changing cap now shows that others do.

With both words at best near 1.26x, the last edits still stood for up to 15 s, and were refused. Five servers show the crawl: add a word to all of one server's listings, and then replace it with another.
A server reported its counts only after one listing in 500 had changed, or after 5 s. Near the limit each step is a move or two, and a leader makes no more until it has heard of them. So each step took 5 s.
A server now reports any change to a word whose moves are forced. Those 2,270 edits take 23 s, and stand for at most 0.4 s. Reporting promptly only from the full servers left stops of 6 s, since the targets' room was still stale.

**Test.** `PlannerTest.listingsWhoseEditsWaitMoveToTheRoomThatThereIs` and `CountReporterTest`.

**Cost.** Such a bulk is still slow, since the cap can only follow the mean in steps of 7%: 10 to 25 s on a busy machine. Servers send more reports while a word is stuck.
