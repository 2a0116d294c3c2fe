# A repository that was registered early got no log

Status: fixed
Kind: lost data

**Found by** a tester of backups. It was registered before the first servers had all started. Nothing was shipped, and nothing said so.

**Cause.** The job failed on a map with no groups, and a failed job was taken off the map.

**Fix.** A log's job follows from the settings: every router compares the two every 2 s (`RepositoryJobs.matchLog`). A failure leaves the job listed.

**Test.** `LogBeginningsTest.aRepositoryThatIsRegisteredBeforeTheGroupsExistGetsItsLog`, which was written after the fix.

**Cost.** None.
