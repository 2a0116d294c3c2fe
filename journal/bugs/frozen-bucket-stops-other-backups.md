# A frozen bucket stopped another repository's log

Status: fixed
Kind: crash or hang

**Found by** a tester of backups. A folder's log fell 100 s behind, with no reason given.

**Cause.** A server had one thread of each kind for all repositories.

**Fix.** Each repository has its own. A round that is 15 s overdue gives a reason in `_log`, health and the metric.

**Test.** `SnapshotFaultsIT.aFrozenRepositoryHoldsUpNoOther`. The script that found it was run again on real processes.

**Cost.** Up to three threads on a server for each repository.
