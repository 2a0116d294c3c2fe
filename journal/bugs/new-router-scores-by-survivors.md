# After one zone's loss, a router that starts ranks otherwise than one that ran on

Status: fixed
Kind: wrong answer

**Found by** a tester.

**How it showed.** If the first three servers to register share a zone, its loss takes all three keepers of the counts. A router that starts then scored from 13% too low to 13% too high, and had 274 of 300 hits in another place. So [that bug](survivor-publishes-partial-counts.md) needs only one failure.

**Cause.** `Keepers` goes by the servers' numbers, whatever their zones and machines. The new root has no counts, and publishes those of the survivors' own shares.

**Fix.** The new root's count is whole, since [other members count](absent-server-skews-scores.md) the lost zone's shares. The keepers are still chosen by number, so cursors by score end with that zone.

**Test.** `ScoresInAnOutageTest.aRouterThatStartsAfterAZonesLossScoresAsOneThatRanOn`.
