# Listings that an earlier release had deleted came back from a damaged store

Status: partly fixed
Kind: wrong answer

**Found by** a tester of the fixes to storage.

**How it showed.** Listings were deleted under d0e3946, which later forgot their tombstones. After the upgrade every store was damaged, and the groups went on from what could be read. The deleted listings were back.

**Cause.** The [rescue](three-bad-bytes.md) takes every row that passes a checksum, also replaced ones, and relies on a newer tombstone to overrule them. An earlier release's files hold old rows that have none.

**Fix.** A store that this release has not opened before has all its files rewritten at the start, which drops those rows. A row in the store notes that it is done.
Skipping the rows that RocksDB knows to be absent was considered, but does nothing for a store that cannot be opened.

**Still open.** A store that is damaged before that rewrite ends is rescued with its old rows. So is one whose member was so far behind at the upgrade that it still had the deleted listings.
They count only if the group has no sound copy and its holders are declared lost. Nothing in such a file tells a forgotten deletion from a lost key, and dropping the rows would lose live listings.

**Test.** `RescueTest.aListingThatAnEarlierReleaseDeletedIsNotRescued`. `norIsItFromAStoreThatWasDamagedBeforeTheUpgrade` is expected to fail.

**Cost.** The first start after the upgrade rewrites the record store, about a quarter at a time, and needs that much spare disk. The store has one more row.
