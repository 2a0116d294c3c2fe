# After a cluster was put back from old disks, its log skipped new writes

Status: fixed
Kind: lost data

**Found by** a tester of the operator's tools. A stopped cluster's folders were copied, and later put back. A restore to `latest` then lacked 69 of 100 listings that were written after that, on green.

**Cause.** Such a cluster uses epochs and sequence numbers again, so its writes seemed to be shipped already.

**Fix.** A leader notices that its group is short of the shipped mark, or reached it later than the round that shipped it. It then ships all the group's listings, and a replay follows the mark down.

**Test.** `LogTest.writesAfterAClusterWasPutBackAreShipped`.

**Cost.** One scan, whose moments are refused. Listings that only the abandoned run had are restored too, as after a rollback.

**Limit,** from reading the code. If the copy is from before the log was turned on, the new writes have no times. A group that passes its old mark before the log is turned on again goes unnoticed.
