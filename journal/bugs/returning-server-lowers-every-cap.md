# A returning server lowered every cap

Status: fixed
Kind: other

**Found by** restarting servers in turn under a job board's traffic.

**How it showed.** At each return, edits waited 3 s, and some then got a 429. The bank logged hundreds of words at their caps, and once 1,139 stuck words at a worst ratio of 1.53.

**Cause.** 1.53 is the usual 1.22 times 5/4. Before it had opened its groups, a server's counts passed for exact, so it gave the bank zeros, and those stood while it counted. Every mean fell by a fifth, and every cap with it.
Leaders then began to claim room as soon as the real counts came, while the bank still needed two or three round trips to raise the caps and pay out credit.

**Fix.** A server stays out of the means until its first count. Its reports say when the bank has answered that count, and leaders claim no room until then. Filling ends only with a second proof of the bank, from after that.

A third cause came out behind those. When the real counts came, every sum rose by a quarter, which the bank took for a load. So it called in the credit of every rare word, and edits waited for it. A change in the number of servers is now no trend.

| Slowest write in a run of three restarts | s |
|---|--:|
| Before | 3.1 |
| Claims wait for the bank's answer (after kills, not clean stops) | 1.6 |
| And no zeros are reported | 1.3 and 1.9 |
| And a return is no load | 0.7 and 3.0 |
| Nor to the steward | 0.4 and 0.5, with none refused |

Five servers of 5,000 listings, two routers and the client shared four cores of a busy machine.
The 3.0 s came after green, when seven writes waited for the credit of one word, and no listing moved. Its cause was not found. The steward, too, took a return for a load, and so moved nothing for 2 s. That is mended, but was over by then.

**Test.** `ReturningServerTest`, `TrendTest.norIsAServerThatReturns` and `WatcherTest.norForItToGetItsRoomFromTheBank`.
