# Searches were told that too many were waiting while servers indexed their listings again

Status: fixed
Kind: other promise

**Found by** a tester.

**How it showed.** All servers started without their search indexes. Of a pool of 200 clients' searches, a sixth or more got that 429 in place of the 503 that names the servers.

**Cause.** Refused frames counted as busy time with nothing answered. So servers reported a capacity of half a search a second, and routers shed by that.

**Fix.** `CapacityMeter` leaves out the time in which frames were only refused. In three runs, 0, 1 and 1,618 of about 9,000 searches were still shed, on a busy machine where the servers were also indexing. So while an index's answers lack some servers, `Refusals` names them.

**Test.** `CapacityMeterTest.timeSpentOnRefusalsSaysNothingOfTheCapacity` and `RefusalsTest`.

**Cost.** None.
