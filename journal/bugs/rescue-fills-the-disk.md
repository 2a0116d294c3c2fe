# One bad byte on a disk that was over half full kept its server out for good

Status: fixed
Kind: crash or hang

**Found by** a tester of the operator's tools, from a lead of a tester of storage.

**How it showed.** The server set its store aside, filled the disk while it read the store back, and failed at every retry. The other two members were sound, and health stayed yellow.

**Cause.** The [rescue](three-bad-bytes.md) writes a second store before the server joins, so the server could not learn that nobody needed its copy.

**Fix.** Before it tries again, a server with an unfinished rescue fetches the map and asks the in-sync members of each of the store's groups (`Clearing`). If the map covers the store's, and they have all committed as much as the store had applied, it deletes the damaged store.
That takes two other members, or one in a group of two. Otherwise it keeps the store, and logs that it needs those servers or more disk.
A rescue that frees the old files as it goes was rejected: every blob file mixes all the groups.

A tester of that fix found a rescue that just fitted, and left no room for the new copies. A store that has been rescued is deleted on the same terms, if it takes more of the disk than is free.

A third tester found that at 65% the disk filled again after the damaged store was deleted. The failed rescue's rows were dropped, but kept their room until a compaction.
So a rescue that fails now deletes the files of the store that it was filling. It does so only while its source is still marked as unrescued, and the new store provably has no stamp.
Emptying every store without a stamp was rejected: if an operator has deleted the source, those rows may be the last copy.

**Test.** `DamagedStoresIT.aDamagedStoreThatCannotBeReadBackIsDeletedOnceTwoOthersHaveItAll`, `RescueTest.aStoreThatWasRescuedIsInTheWayOnlyOnAFullDisk` and `UnfinishedRescueTest`.

**Cost.** Each try still fills the disk for a moment. Each retry reads the damaged files once more.
