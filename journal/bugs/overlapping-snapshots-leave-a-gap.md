# A snapshot that another overtook had no moments

Status: fixed
Kind: other

**Found by** a tester of backups. A restore from it found a gap after the snapshot.

**Cause.** The log began at the first snapshot to end, whose marks were later.

**Fix.** When the slower one ends, a round begins again from its marks. A replay passes over the rounds before that.

**Test.** `LogRacesTest.aSnapshotThatAnotherOvertookHasItsMoments`. The script that found it was run again on real processes.

**Cost.** The writes between are shipped twice.
