# Rare losses on damaged disks and old maps

Status: partly fixed
Kind: lost data

**Found by** a review of the manual and this journal. Each takes several faults together.

| Loss | Cause | Fix | Test |
|---|---|---|---|
| Damage to the last second of every copy's log, with a power cut, passed for old disks. | `SYNCED` was synced once a second. | It is synced after each sync of the log. | `RescueTest.noWriteIsReportedSyncedBeforeTheMarkThatWouldShowItsLoss` |
| A bad byte in the last disk's write-ahead log cost the rest of a batch. | A rescue read a batch only up to its first bad piece. | The later pieces are searched for rows. | `RescueTest.damageCostsOnlyItsOwnBlockOfABatch` |
| It still cost its record, of up to 32 KiB. | Rows had no checksums of their own. | A checksum follows each listing in that log, as RocksDB's log-only data. | `RescueTest.aBadByteInTheWriteAheadLogCostsOneListing`, `scatteredDamageInTheWriteAheadLogGivesNoAlteredListing` |
| Of two forked maps that changed one mapping, the one that changed it more often won. | Definitions compared by number. | From level 16 a merge joins their added fields. A parent's hash would only have kept the maps apart. | `ForkedMapsTest.aMappingThatBothChangedLosesNoField` |
| Two clusters that early releases founded from one `cluster.json` were [not told apart](second-new-cluster.md), and a merge deleted indexes. | Both have the founding 0. | A map is another cluster's if it has an index that the other must have had, and has not. | `MapMergerTest.twoClustersWithoutAFoundingAreToldApartByTheirIndexes` |

**Cost.** Each batch of writes takes two syncs in turn. Each listing takes a CRC, and 6 bytes of the log.

**An attempt that was undone.** A record's CRC can correct one byte, and did so at every place. But wider damage then passes for one byte in 1 of 500 full records, and the rescue would give wrong listings in silence, where it now reports a loss.

**What is left.**
- A bad record still costs a listing that crosses either of its ends, and its writes that had yet to be applied.
- A field that two forks gave different types has one of them, so searches miss the other side's values. `ForkedMapsTest.aFieldThatTheyGaveDifferentTypesLosesNoValue` is the `@KnownBug`. No merge can serve both, since a field has one type: as a `keyword`, a `long` would sort and match ranges wrongly, and nothing is both an object and a value. The sources keep the values. Nor are fields joined across a redefinition.
- Early clusters are not told apart by coordinators' stores, or if one made all its indexes at later versions than the other's upgrade. Drawing a founding at the upgrade was dropped: a leftover folder has none, and a backup from before would get another.
