# Rare losses on damaged disks and old maps

Status: fixed, but for an assumption
Kind: lost data

**Found by** a review of the manual and this journal. Each takes several faults together.

| Loss | Cause | Fix | Test |
|---|---|---|---|
| Damage to the last second of every copy's log, with a power cut, passed for old disks. | `SYNCED` was synced once a second. | It is synced after each sync of the log. | `RescueTest.noWriteIsReportedSyncedBeforeTheMarkThatWouldShowItsLoss` |
| A bad byte in the last disk's write-ahead log cost the rest of a batch. | A rescue read a batch only up to its first bad piece. | The later pieces are searched for rows. | `RescueTest.damageCostsOnlyItsOwnBlockOfABatch` |
| It still cost its record, of up to 32 KiB. | Rows had no checksums of their own. | A checksum follows each listing in that log, as RocksDB's log-only data. | `RescueTest.aBadByteInTheWriteAheadLogCostsOneListing`, `scatteredDamageInTheWriteAheadLogGivesNoAlteredListing` |
| Of two forked maps that changed one mapping, the one that changed it more often won. | Definitions compared by number. | From level 16 a merge joins their added fields. A parent's hash would only have kept the maps apart. | `Level16MergeTest` |
| Two clusters that early releases founded from one `cluster.json` were [not told apart](second-new-cluster.md), and a merge deleted indexes. | Both have the founding 0. | A map is another cluster's if it has an index that the other must have had, and has not. | `MapMergerTest.twoClustersWithoutAFoundingAreToldApartByTheirIndexes` |

**Cost.** Each batch of writes takes two syncs in turn. Each listing takes a CRC, and 6 bytes of the log.

**An attempt that was undone.** A record's CRC can correct one byte, and did so at every place. But wider damage then passes for one byte in 1 of 500 full records, and the rescue would give wrong listings in silence, where it now reports a loss.

**The assumption.** Some copy of a write can be read. A bad record in the last copy's log still costs a listing that crosses either of its ends, and its writes that had yet to be applied.
No fix is possible: two runs can write different listings, and the same damage then leave the same bytes. The loss is reported, and the group waits for an operator.

From feature level 17, [forks are never merged](../forked-maps.md). That ended two more: a field that two forks gave different types had one of them (`ForkedMapsTest.aFieldThatTheyGaveDifferentTypesIsAConflict`), and two early clusters could be merged. Those are told apart once both have changed at level 17.
