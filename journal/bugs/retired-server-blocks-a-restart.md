# A retired server held up the feature level, and every change after a restart

Status: fixed
Kind: crash or hang

**Found by** two testers, in four ways.

**How it showed.** A server died, its groups were copied, and health turned green. After the next restart of the coordinators, no field, index or server could be added. An upgrade stayed at the old feature level, and `status` gave no number of listings.

**Cause.** A retired server was down for ever. `Vouchers` and `LevelRaiser` wait for every server that is not gone.

| Option | Verdict |
|---|---|
| Leave retired servers out of each wait | A map from a backup can call a server retired that has since returned. And each new wait would have to remember it. |
| Declare it lost after ten minutes, on green | A green cluster would still not come back from a restart at once. |
| **Declare it lost after 30 s, and be yellow until then** | Chosen. It holds no group by then, so waiting longer saves no copying. |

**Fix.** `Retirement`. After a restart it first needs the word of every other server, since those would know of a return. A running server that finds itself lost, and was not drained, used to stay idle. It now joins again as a new one, or a pause of two minutes would have needed an operator. `status` leaves retired servers out of its count.

At first the 30 s were all. `MapSpreadTest` then failed, since a server that had no groups was given up after 40 s of silence. It now gets the grace period too.

**Cost.** Green comes 30 s later. A server that returns after that compares its old store with the cluster before it joins, and gets a new number.

**Test.** `RetirementTest`, and `OperatorSignalsIT.aFrozenServerIsReplacedAndRetiredAndDeclaredLostAndThenJoinsAgainByItself`. That and a test in `HealthTest` replace two which asserted that a retired server is green and never lost. `WalledOffServerTest` now has its server come back as a new one, within the same 15 s.
