# A restore succeeded with empty indexes

Status: fixed
Kind: lost data

**Found by** a tester of backups, who cut a router off for 5 s while it created 24 indexes. The reply was a 200, and about 20 were open and empty.

**Cause.** The router that took the job over filled the indexes that existed then. It then listed the job's indexes again to open them, and by then the first router had created the rest.

**Fix.** A router opens exactly the ids that it filled, and fails the restore at once if it finds fewer than were planned. Creating under the job's turn was also proposed, but a command that is under way would still land.

**Test.** `InterruptedRestoreTest`.

**Cost.** A restore that is taken over so early fails, and must be asked for again.
