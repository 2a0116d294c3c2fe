# A takeover whose reply was lost ended the log

Status: fixed
Kind: lost data

**Found by** a tester of backups. A router was cut off from the coordinators as it took the log over. Nothing more was shipped.

**Cause.** It took an unknown outcome for a failure, and removed the job.

**Fix.** A failed takeover of any kind of job leaves it listed, to be taken over again.

**Test.** `LogRacesTest.aTakeoverWhoseReplyIsLostLeavesTheLogListed`. The script that found it was run again on real processes.

**Cost.** None.
