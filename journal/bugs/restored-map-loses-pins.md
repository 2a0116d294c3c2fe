# A restored map lost the pins that were made after its backup

Status: partly fixed
Kind: other

**Found by** a reading of `MapMerger`, and then shown on a cluster.

**How it showed.** The coordinators went on from a backup while the servers were stopped. A word that had been pinned since was missing from `evenkeel pin`, and one that had been unpinned was back.

**Cause.** Pins had no version of their own. A merge took those of the map with the higher version, which the restored one can reach by other changes. `covers` did not compare pins,
so maps that differed only in them were not merged at all.

**Fix.** The map's `Lineage` has the version that last changed the pins. `covers` and the fingerprint include it, and a merge takes the pins with the later one.
A leader whose map could be from a backup changes no pin until the servers have confirmed it, so the two sides cannot both have changed them.

The change is a new command, `ChangePins`. The old `PinWords` notes no version, or a coordinator that replays it would differ from one that has it in a checkpoint.
Between two undated lists, the merge takes that of the map which d0e3946 or 47c6f86 went on with for longer, as the mark of the upgrade shows.

**What is left.** If both lists were last changed under format 5 or 6, the higher version of the map still decides, and no merge can do better. Take coordinators at version 12 with list A, and a server at 11 with list B.
Either they are from a backup and B is newer, or the server was stopped before version 12 made A. Both give the same two maps. Any change of the pins under format 7 ends this for every earlier backup.

**Rejected.** Joining the two lists, which would undo every later removal.

**Test.** `LostMapTest.pinsOutlastAnOlderMapThatRanAhead` and three in `MapMergerTest`. `MapMergerTest.soDoesOneThatWasMadeUnderFormat5Or6` is expected to fail. For the formats, `RescueTest.aStoreOfFormat3KeepsItsMapAndListings`, and `EarlierReleasesIT` with a folder that 0eb594f wrote.

**Cost.** `map.log` is format 7 and the record store format 4, which needs only a new stamp. After a restart of most coordinators at once, a pin waits for every server, as a change to an index does.
