# After a cluster was put back from old disks, its log skipped new writes

Status: fixed
Kind: lost data

**Found by** a tester of the operator's tools. A stopped cluster's folders were copied, and later put back. A restore to `latest` then lacked 69 of 100 listings that were written after that, on green.

**Cause.** Such a cluster uses epochs and sequence numbers again, so its writes seemed to be shipped already.

**Fix.** The return begins [a new branch of the log](../log-timelines.md).

**Failed attempt.** A leader that seemed to have gone back shipped all its listings again. That [mixed the two histories](old-disks-undo-shipped-deletes.md), and [raised false alarms](router-failover-rescans-a-quiet-index.md).

**Test.** `LogAfterOldDisksTest.writesThatUseMarksAgainAreShipped`.

**Cost.** That [of branches](../log-timelines.md#cost).
