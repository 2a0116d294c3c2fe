# A restored map can lose the pins that were made after its backup

Status: open
Kind: other

**Found by** a reading of `MapMerger`.

**How it shows.** The coordinators go on from a backup or an old disk. A word that was pinned since is missing from `evenkeel pin`, and one that was unpinned is back. No listing and no answer changes,
but the word is kept level only if it is among the commonest.

**Cause.** Pins have no version of their own. A merge takes those of the map with the higher version, which the restored one can have reached by other changes. `covers` does not compare pins,
so maps that differ only in them are not merged at all.

**Rejected.** Joining the two lists. It would undo every later removal, also when the servers' map has the higher version, which comes out right as it is. It could pass the limit of 1,000 words, and would not help maps that are never merged.
A fix needs a number that rises with each change of the pins, and so new formats of `map.log` and of the servers' stored maps. That was not made.

**Test.** `MapMergerTest.aPinThatWasMadeAfterTheBackupOutlivesARestoredMapThatRanAhead` is expected to fail.
