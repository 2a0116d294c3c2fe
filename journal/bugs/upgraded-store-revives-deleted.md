# Listings that an earlier release had deleted came back from a damaged store

Status: fixed
Kind: wrong answer

**Found by** a tester of the fixes to storage.

**How it showed.** Listings were deleted under d0e3946, which later forgot their tombstones. After the upgrade every store was damaged, and the groups went on from what could be read. The deleted listings were back.

**Cause.** The [rescue](three-bad-bytes.md) takes every row that passes a checksum, also replaced ones, and relies on a newer tombstone to overrule them. An earlier release's files hold old rows that have none.

**Fix.** A store that this release has not opened before has all its files rewritten at the start, which drops those rows. A row in the store notes that it is done.

A store that is damaged before that rewrite ends still has the old rows. Its rescue makes a tombstone for each row whose id it can prove absent (`Absences`), and the other members take that as they take any spare.
If RocksDB opens the store, the proof is a read of the key. If only the manifest is lost, `KeyReplay` works out the last step of each key from the tables and logs, and checks their number against the group's state.
A count alone was rejected: a missing table with as many new ids as forgotten ones would have turned live listings into tombstones.

A member that was minutes behind at the upgrade has the listing as live, and the others' rewritten stores have no row to make a tombstone from. So a rescue that RocksDB can open also stores the spans of keys that it could not read (`Holes`).
When that copy pools another's listings, one that is older than its state, outside those spans and absent becomes a tombstone. This was tried on stores, and not on a cluster.

A tester of the operator's tools then started a replaced server's old disk in such a recovery, long after a green upgrade. With the manifests lost, 508 of 1,000 deleted listings returned, since no `Holes` was stored.
With bad bytes in listings, 12 did, since a span also covers the ids beside the bad one. So if every key in the files is sound, the rescue now stores an empty mark for each listing of which it has only the key.
If its rows and marks are as many as the state counts, it stores `Holes` with no span.

From a lead of the same tester: a second rescue that could not read a copy's flaw took it for absent, so a doubted copy could be mended into a sound one. It now stays doubted.

**Where nothing can be proved.** Two cases were left: every member that has the old row has also lost its key, or a member missed the delete and the copy that goes on cannot prove the id absent.
A store in which A is live and B was deleted can differ from one in which B is live and A was deleted only in the lost table. So keeping the row can revive a listing, and dropping it can lose one.

The row is now neither served nor dropped. It is an *unconfirmed* spare, as are all listings of a copy that fell behind before the upgrade. Members pool those as such, and a key or a confirmed row on any member confirms the id.
When the group goes on, the rest are written to a file for the operator.

Writing that file during the rescue was rejected. A sound member usually replaces the copy a moment later, and another member's keys usually confirm nearly all the rest.
Trusting every row of a store that was rewritten at the upgrade was rejected too: a copy that was behind then leaves its rows in the files when it is replaced.

Using `Holes` for the rescue's own proof too was rejected. A read of the key also proves the absence of an id inside a hole, such as one beside a listing with a bad byte.

**Test.** In `ForgottenDeletionsTest`: `aListingThatAnEarlierReleaseDeletedIsNotRescued` and the three after it. Their set-up also lowers the group's count, as a real deletion does, and a tombstone among the spares counts as deleted.
With that, the first passed without the rewrite, so it also asserts that no row of the listing is left.
`aMemberThatIsBehindFillsTheHolesAndRevivesNothing` and the one after it have the member that is behind. `RescueTest.aCopyWhoseFlawCannotBeReadIsDoubted` has the second rescue.
`aForgottenListingIsNotRescuedEvenIfTheTableOfKeysIsLost` and the four after it have what is set aside.

**Cost.** The first start after the upgrade rewrites the record store, about a quarter at a time, and needs that much spare disk. The store has one more row, and so has each flawed copy.
A rescue with no manifest, in a cluster that an earlier release made, reads the files a third time and takes about 40 bytes of heap for each listing.
The marks take one more reading, and a key's worth of disk each until the copy is mended or replaced.
