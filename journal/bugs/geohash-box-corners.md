# A box with geohash corners missed listings inside it

Status: fixed
Kind: lost data

**Found by** a tester of reported faults.

**How it showed.** A box from `gc` to `gc` held nothing, so a delete of what lies outside it took every listing.

**Cause.** Each corner was its cell's south-west one.

**Fix.** The top is its cell's north edge, and the right its east edge.

**Test.** `ExactWritesByQueryIT.aBoxOfGeohashesHoldsTheirWholeCells`.

**Cost.** None.
