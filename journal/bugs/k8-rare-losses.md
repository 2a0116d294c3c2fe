# Rare losses on damaged disks and old maps

Status: open
Kind: lost data

**Found by** a review of the manual and this journal. Each takes several faults together.

| Loss | Cause | Fix to try | Test, expected to fail |
|---|---|---|---|
| Damage to the last second of every copy's log, with a power cut, passes for old disks. It is [noticed](all-copies-from-old-disks.md) if the router survives. | `SYNCED` is synced once a second. | Sync it after each sync of the log, which doubles a write's syncs. | `RescueTest.noWriteIsReportedSyncedBeforeTheMarkThatWouldShowItsLoss` |
| A bad byte in the last disk's write-ahead log costs the rest of a batch. | A rescue reads a batch only up to its first bad piece. | Search the rest for rows. | `RescueTest.aBadByteInTheWriteAheadLogCostsOneListing` |
| Of two forked maps that changed one mapping, the one that changed it more often wins. | Definitions compare by number. | Have each definition name its parent's hash. | `MapMergerTest.aMappingThatBothMapsChangedLosesNoField` |
| Two clusters that early releases founded from one `cluster.json` are [not told apart](second-new-cluster.md). | Both have the founding 0. | Draw one at the upgrade. | None |
