# A restored map lost the pins that were made after its backup

Status: fixed
Kind: other

**Found by** a reading of `MapMerger`, and then shown on a cluster.

**How it showed.** The coordinators went on from a backup while the servers were stopped. A word that had been pinned since was missing from `evenkeel pin`, and one that had been unpinned was back.

**Cause.** Pins had no version of their own. A merge took those of the map with the higher version, which the restored one can reach by other changes. `covers` did not compare pins,
so maps that differed only in them were not merged at all.

**Fix.** The map's `Lineage` has the version that last changed the pins. `covers` and the fingerprint include it, and a merge takes the pins with the later one.
A leader whose map could be from a backup changes no pin until the servers have confirmed it, so the two sides cannot both have changed them.

The change is a new command, `ChangePins`. The old `PinWords` notes no version, or a coordinator that replays it would differ from one that has it in a checkpoint.

**Undated lists.** We first held that no merge could order two lists from before format 7. That is so only once the restored map has run ahead. Any version that had a list is a sound date for it.
So a leader's first command on such a map dates the list by the version that it found, and a server dates its stored list by its stored version. A backup is then dated before any change that came after it.

**Rejected.** Joining the two lists, which would undo every later removal.

**Test.** `LostMapTest.pinsOutlastAnOlderMapThatRanAhead` and three in `MapMergerTest`. `LostMapTest.soDoPinsThatAnEarlierReleaseLeftUndated` has the upgrade. For the formats, `RescueTest.aStoreOfFormat3KeepsItsMapAndListings`, and `EarlierReleasesIT` with a folder that 0eb594f wrote.

**Cost.** `map.log` is format 7 and the record store format 4, which needs only a new stamp. After a restart of most coordinators at once, a pin waits for every server, as a change to an index does.
