# Rare losses on damaged disks and old maps

Status: partly fixed
Kind: lost data

**Found by** a review of the manual and this journal. Each takes several faults together.

| Loss | Cause | Fix | Test |
|---|---|---|---|
| Damage to the last second of every copy's log, with a power cut, passed for old disks. | `SYNCED` was synced once a second. | It is synced after each sync of the log. | `RescueTest.noWriteIsReportedSyncedBeforeTheMarkThatWouldShowItsLoss` |
| A bad byte in the last disk's write-ahead log cost the rest of a batch. | A rescue read a batch only up to its first bad piece. | The later pieces are searched for rows. | `RescueTest.damageCostsOnlyItsOwnBlockOfABatch` |
| Of two forked maps that changed one mapping, the one that changed it more often won. | Definitions compared by number. | From level 16 a merge joins their added fields. A parent's hash would only have kept the maps apart. | `ForkedMapsTest.aMappingThatBothChangedLosesNoField` |
| Two clusters that early releases founded from one `cluster.json` were [not told apart](second-new-cluster.md), and a merge deleted indexes. | Both have the founding 0. | A map is another cluster's if it has an index that the other must have had, and has not. | `MapMergerTest.twoClustersWithoutAFoundingAreToldApartByTheirIndexes` |

**Cost.** Each batch of writes takes two syncs in turn.

**An attempt that was undone.** A record's CRC can correct one byte, and did so at every place. But wider damage then passes for one byte in 1 of 500 full records, and the rescue would give wrong listings in silence, where it now reports a loss.

**What is left.**
- Damage costs its record, of up to 32 KiB. Its rows have no checksums of their own, so searching it would give wrong listings. `RescueTest.aBadByteInTheWriteAheadLogCostsOneListing` is the `@KnownBug`.
- A field that two forks gave different types has one of them, so searches miss the other side's values. `ForkedMapsTest.aFieldThatTheyGaveDifferentTypesLosesNoValue` is the `@KnownBug`. Nor are fields joined across a redefinition.
- Early clusters are not told apart by coordinators' stores, or if one made all its indexes at later versions than the other's upgrade. Drawing a founding at the upgrade was dropped: a leftover folder has none, and a backup from before would get another.
