# What checks each promise

[Guarantees](../docs/guarantees.md) has the five promises. These are the ones that the other pages make.

| Promise | Checked by |
|---|---|
| **Stored data** | |
| A store with a missing or damaged log vouches for nothing, and is copied again | `DamagedStoresIT`, `RocksDiskTest`, `verify` |
| The [scrub](../docs/storage.md#the-scrub) finds and replaces a copy that differs | `ScrubTest`, `RocksDiskTest` |
| A damaged, unfinished or outdated search index is rebuilt, and one that keeps failing takes its server out | `DamagedIndexTest`, `ReconciliationTest`, `WritesTest`, `verify` |
| A server frees the disk space of groups that it has handed over | `RocksDiskTest` |
| A folder of an earlier release opens whole, and an unknown [format](../docs/formats.md) is refused untouched | `EarlierReleasesIT`, `RocksDiskTest`, `FormatVersionsTest` |
| **Writes** | |
| Versions and conditions hold, and a retry inside the cluster never applies twice | `verify`, the simulator, `VersionsTest` |
| A bulk's items of one id apply in order, also when the refused ones are resent | `WriterTest` |
| A saved write counts its copies, even if its refresh timed out | `WriteResponseTest` |
| A delete or update by query keeps later edits, and counts what it did. Any router shows or cancels it. | `verify` (deletes), `LongOperationsIT` |
| A change of mapping or alias holds for every router once it is acknowledged | `verify`, `TwoRoutersIT`, `SeveralIndexesIT` |
| A [redefinition](../docs/mappings.md#changing-a-live-index) switches all searches at once, or changes nothing. Words that it makes are levelled first. | `RedefinitionIT`, `EditionsOnAServerTest` |
| **Searches** | |
| Matches, scores, sorts, aggregations and highlights are OpenSearch's, but for [the differences](../docs/search.md#differences-from-opensearch) | `OpenSearchAnswersTest`, `InnerHitsIT`, `RestSpecIT`, `DateFormatTest` |
| The kernel answers as Lucene and a plain scan do, also during writes and folds | `KernelAgreementTest`, `PlanAnswersTest`, [`bench`](../docs/bench.md) |
| An export or a scroll by `_doc` has each lasting listing once | `verify` (exports), `ExportPagerTest`, `LongOperationsIT` |
| The `jobs` analyzer copes with Unicode and HTML | `JobsAnalyzerTest` |
| Anything unsupported or malformed is a 400 | `SearchParserTest`, `SearchFuzzTest` |
| **Limits** | |
| No request or connection takes a node down, and one past a [limit](../docs/limits.md) changes nothing | `SmallHeapIT`, `HttpLimitsTest`, `LargeReadsTest` |
| More load never lowers the rate of answers, and one server's failure fails no search | `LoadTest`, `OutageTest`, the simulator |
| A server's messages do not grow in step with the cluster | `MoreServersTest` |
| **Operating** | |
| The cluster recovers from each fault by itself | `verify`, the simulator |
| A refused `declare-lost`, `drain`, `pin` or index creation never takes effect later | The coordinators' `RejoinTest`, the simulator |
| Health is red while writes are refused. Status names a slow server and a slow search. | `TwoRoutersIT`, `VitalsIT`, `StatusPageIT` |
| Beyond loopback there is TLS, and each user has only its role's rights | `CredentialsIT`, `MachinesIT` |
| `load` loads or reports every row, makes no duplicates when run again, and refuses a cut or mismatched export | `LoadAndExportIT`, `ListingFileTest`, `IdsTest`, `DefinitionsTest` |
| The official clients work unchanged | `JavaClientIT`, and `clients/javascript` by hand |
| Speeds and sizes | No test. [Performance](../docs/performance.md) gives each figure's command. |
| That one failure leaves answers complete, and writes resume within 3 s in a cluster that has not been slow | `FailoverTest`, `OutageTest`, the simulator |
| Snapshots, and restoring to a moment | `SnapshotsIT`, `SnapshotFaultsIT`, `SnapshotSimulationTest` |
| Changing keys and passwords | `RotationIT` |
| Faults at each step of a [split](../docs/splits.md) | `SplitsTest`, the simulator |
| A rolling upgrade | `FeatureLevelTest`, `LevelRaiserTest`, and [`bin/try-upgrade`](../docs/formats.md#changing-a-message) by hand |
| A pinned word on real processes, a rolling restart, the systemd unit | No test. All but the last were [tried once](verification.md#tried-once). |
| Python's client, Arm and RISC-V | No test |
