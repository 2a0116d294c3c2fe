# Slow bulks got 429s when their alias moved and the old index was deleted

Status: fixed
Kind: other promise

**Found by** a tester of the fixes.

**How it shows.** On busy cores, four clients sent bulks of 5,000 new ids through an alias, which was swapped four times. Each old index was deleted at once. 21,991 of 60,000 items got a 429, and none in `2e4dda70`.

**Cause.** A deleted index has no stamps, and its leaders remembered written ids for only 2 s. So that a bulk would [undo no later delete](moved-alias-revives-deleted.md), they refused every id of a request that was older, or held up.

**Fix.** A leader keeps the dates of its group's last 8,192 writes in memory, and judges each id by those. A held-up write gives way to the deletion itself only if its name has not become the alias of another index.

**Limit.** A request is still refused if it is older than those writes, or than its group's leader.

**Test.** `ReachOfHoldupsTest.aDeletedIndexRefusesOnlyTheIdsThatWereWrittenLater` and the two after it, and `MovedAliasTest.butNotIfTheSameChangeMovesTheAlias`.

**Cost.** Up to 320 KiB for each group that a server leads.
