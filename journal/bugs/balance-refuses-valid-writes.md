# Balance slows or refuses valid writes

Status: open
Kind: balance

**Found by** a review of the manual and the journal.

**How it shows.** A write whose words find no room on its server [waits for moves](../../docs/placement.md#when-writes-wait), and gets a 429 after 10 s. That is sure to happen while the coordinators are down, since no move can be published. On a healthy cluster, single writes have waited 13 s beside a purge.

**Suspected cause.** No write is logged until its server has room under the cap, and an edit cannot choose its server. It is the price of holding 1.3x at every moment.

**To try.** While the coordinators are down, let writes pass unchecked and turn health yellow, as when a member is away.

**Test.** `BalanceInOperationsTest.editsThatCrowdAServerAreTakenWhileTheCoordinatorsAreDown` is expected to fail. No test times the waits on a healthy cluster.
