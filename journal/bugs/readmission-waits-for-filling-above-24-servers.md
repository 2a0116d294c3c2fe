# On 25 to 50 servers, a returning server waits 10 to 15 s to join though every word is level

Status: fixed
Kind: balance

**Found by** a tester.

**How it shows.** One of 25 servers was paused while an index grew by 8%. Its groups lacked their third copy for 12 to 16 s after its return, against 1.1 s on 24 servers. No write claims room meanwhile, so a join after the whole 15 s is unchecked.

**Cause.** Above 24 servers, no write claimed room while one server in 50 was filling, and a returning server is. So the words were not counted until the filling had ended, which can take 10 s without gain.

**Fix.** Writes then go unchecked only if a leader's other partners have 3% more listings than the mean, which shows that the filling servers are far short. A returning server also [joins before the words are counted](../readmission.md#joining-at-once).

**Tests.** `BalanceInOperationsTest.oneOf25ServersJoinsAtOnceIfTheWordsAreLevel`, `WatcherTest.inALargeClusterWritesWaitUnlessFillingServersLeaveTheOthersWellAboveTheMean`.

**Cost.** None known.
