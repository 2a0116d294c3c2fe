# On 25 to 50 servers, a returning server waits 10 to 15 s to join though every word is level

Status: open
Kind: balance

**Found by** a tester.

**How it shows.** One of 25 servers was paused while an index grew by 8%. Its groups lacked their third copy for 12 to 16 s after its return, against 1.1 s on 24 servers. No write claims room meanwhile, so a join after the whole 15 s is unchecked.

**Suspected cause.** Above 24 servers, `Watch.of` is not healthy while one server in 50 is filling, and a returning server is. So `Readmission` sees no claims and never counts the words. It goes on only when `Fills` ends the filling, which can take 10 s without gain.

**To try.** Judge by how far the filling servers are short, as `Watcher.isNearlyFull` does on up to 24.

**Test.** `BalanceInOperationsTest.oneOf25ServersJoinsAtOnceIfTheWordsAreLevel` is expected to fail.
