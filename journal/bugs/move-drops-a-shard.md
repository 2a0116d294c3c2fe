# A move from OpenSearch left out a shard that was away

Status: fixed
Kind: lost data

**Found by** a tester of the operator's tools.

**How it showed.** With one of OpenSearch's nodes down, 1,957 of 3,000 listings were moved. `load` exited 0, and `_count` agreed on both sides.

**Cause.** OpenSearch does not count an unassigned shard as failed, and `load` looked only at `failed`.

**Fix.** `load` also reports fewer `successful` shards than `total`, and the dump forbids partial results.

**Test.** `ListingFileTest.aShardThatWasNotAskedCountsAsLacking`.

**Cost.** None.
