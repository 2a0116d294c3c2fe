# Writes waited for seconds when servers joined a tiny index

Status: fixed
Kind: balance

**Found by** the scale simulator, growing 72 servers of 62 listings to 300.

**How it showed.** Writes waited for 8 to 17 s, and 31 words were named as unlevelable.

**Cause.** Filling ended at once if the mean was under 32 listings, since no word is then tracked. But the old servers had 62 of a common word against a cap of 41, and the new ones had no groups to move listings to.

**Fix.** It ends at once only if no server is over that cap. The same run's write p99 stayed at 50 ms or less, and filling ended within a minute.

**Test.** `FillsTest.unlessItsOldServersAreOverTheLeastCap`.
