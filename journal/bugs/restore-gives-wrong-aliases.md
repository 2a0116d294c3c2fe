# A restore put an alias on an index and on its replacement, or failed on its filter

Status: fixed
Kind: wrong answer

**Found by** an independent check on real processes.

**How it showed.** After an index had been replaced behind an alias, a restore with `until` gave the alias to both, and searches found each listing twice.
An alias whose filter no longer fitted the mapping, as when its field was later guessed to be a number, failed a whole restore or the load of an export.

**Cause.** Aliases came from the moment, or from a deleted index's last definition, but the indexes that might share them came from the snapshot. Those of one restore were not checked against each other.
A restored filter was checked as if it were new.

**Fix.** Indexes share an alias only if they had it at the same time, and otherwise the later one gets it. A round of the log during which an index is deleted records the earlier aliases of all; no test reaches that race.
A restored filter is not parsed, so its searches get the 400 that they got before.

**Test.** `SnapshotsIT.aDeletedIndexLeavesItsAliasToTheOneThatReplacedIt`, `SnapshotsIT.anIndexThatTookOverAnAliasDoesNotJoinItsFormerHolder` and `SnapshotsIT.anAliasWhoseFilterNoLongerFitsStopsNoRestoreOrLoad`.
