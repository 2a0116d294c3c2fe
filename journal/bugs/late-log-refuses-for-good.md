# A moment that a late log had yet to reach got a 400

Status: fixed
Kind: other

**Found by** a tester of the operator's tools. After a power cut the log was a minute behind, and a restore was told that it "ends at" an earlier time.

**Cause.** A log that was behind was refused like one that had ended.

**Fix.** It is a 503 while this cluster still ships the index.

**Test.** `RepositoryOutageTest.aMomentThatALateLogHasYetToReachMayBeAskedForAgain`.

**Cost.** None.
