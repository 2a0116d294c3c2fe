# After one zone's loss, a router that starts ranks otherwise than one that ran on

Status: open
Kind: wrong answer

**Found by** a tester.

**How it shows.** If the first three servers to register share a zone, its loss takes all three keepers of the counts. A router that starts then scored from 13% too low to 13% too high, and had 274 of 300 hits in another place. So [that bug](survivor-publishes-partial-counts.md) needs only one failure.

**Suspected cause.** `Keepers` goes by the servers' numbers, whatever their zones and machines. The new root has no counts, and publishes those of the survivors' own shares.

**To try.** Choose keepers in different zones, and [count absent owners' shares](absent-server-skews-scores.md).

**Test.** `ScoresInAnOutageTest.aRouterThatStartsAfterAZonesLossScoresAsOneThatRanOn` is expected to fail.
