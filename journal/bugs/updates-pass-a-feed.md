# Updates pass a feed's writes, which get 429s

Status: partly fixed
Kind: other promise

**Found by** the developer of [lines](../lines-for-an-id.md).

**How it showed.** On a healthy cluster, beside 40 updates a second of one id, a tenth of a bulk feed's writes of that id got a 429. With bulks of 1,000 it was over half. Counters in bulks were refused beside a feed too.

**Cause.** A bulk took its places only once its listings were checked, which in a trace was 25 to 96 ms after it came. A later update had its turn by then. The leader let that go ahead, since it left the order of one router's requests to that router.

**Fix.** A plain write of a contested id takes its place before it is checked, and a bulk's counter before it reads. An id is contested for a minute after its router has updated it or had a late write of it.
The leader sends an update back for an earlier request of its own router, and that uses no retry. The judge is unchanged. Places for every id would have cost each write of a load two bookings.

Eight nodes and the clients shared four busy cores. The cells are the feed's writes of that id with a 429, in runs of 10 s. The last two columns took turns, twice.

| Beside 40 a second of | Bulks of | `be0724e9` | Without the fix | With it |
|---|---|---|---|---|
| Updates that change nothing | 100 | 13 of 47 | 5 of 167 | 0 of 179 |
| The same | 1,000 | 25 of 35 | 42 of 70 | 4 of 69 |
| Increments | 500 | 7 of 40 | 10 of 105 | 0 of 103 |

The machine was busier for `be0724e9`, so its column shows only that it refused such writes too.
Beside bulks of indexes of 20 ids, 79 of 432 counters in bulks were refused without their places, and 18 of 408 with them. That is the second of two runs. In the first, while the routers learnt the ids, it was 92 of 288 and 56 of 224.

**What is left.** A write is still refused if a later one is logged before it has a place: while its bulk is parsed, while its router is short of CPU, or the first time that an id is contested through other routers.

**Test.** In `RacingUpdatesTest`, `anUpdateThatIsUnderWayStepsBackForItsRoutersEarlierWrite`, `aSlowBulkKeepsThePlaceOfAnIdThatItsRouterKnowsToBeUpdated` and `norAreItsCountersOnceTheirIdsAreKnownToBeContested`. All failed before.
Open: `NeedlessRefusalsTest.anIndexGoesBeforeALaterUpdate`.

**Cost.** Two bookings for each write of a contested id, and a commit for each step back. Bulks of counters on contested ids wait for other updates of them, and in one run got a quarter to a third fewer through.
