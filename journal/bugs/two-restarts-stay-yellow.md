# Two servers that restarted together left the cluster yellow for minutes

Status: fixed
Kind: other promise

**Found by** a tester of the promises. Two of four servers with 80,000 listings were killed for 10 s. Health was then yellow for about 160 s without clients, and for over 3 minutes under load. One server alone took 6 s and 189 moves.

**Cause.** Every group had one copy left, so it got a new member at once, which was in sync within a second. A returning server kept its seat only if its replacement had no copy yet.
So the two were emptied though they were running, and health was yellow meanwhile. Then zones and evenness gave them the same seats again, a few at a time, and as many listings moved back.

**Fix.** In `MemberPlan.reinstate`, a server that returns before it has been emptied also takes the seat of a member that has a copy, if that gains a zone or the member has two groups more.
That swap would follow anyway. The newest member goes first, and stays in sync until the others are, so no copy is taken away.
Taking the seat back in every case was not chosen: the coordinators do not know how much has moved, and a nearly finished handover would be undone for nothing.

| The tester's case on five cores, without clients | Green after, s | `moved` in `/_evenkeel/balance` |
|---|---|---|
| Before, three runs | 49, 44, 58 | 64,222, 61,775, 63,608 |
| After, four runs | 22, 17, 30, 17 | 6,094, 22,835, 36,564, 14,230 |

The last run of each shared the cores with the other. The case has not been repeated under load.

**Test.** `GroupPlannerTest.membersThatReturnBeforeTheyAreEmptiedTakeTheirSeatsBack`.

**Cost.** Listings that moved while the servers were down still move back. These swaps do not wait their turn, as a restarted server's groups do not.
