# A new `log_interval` lost moments

Status: fixed
Kind: other

**Found by** a tester of backups. Moments just before the change were refused.

**Cause.** Servers keep writes only while a log's job is listed, and none was between the old job and the new.

**Fix.** One change of the map replaces the job.

**Test.** `ShippedLogTest.aNewIntervalLosesNoMoment`. A first version passed on the old code, since it wrote nothing during the change.

**Cost.** None.
