# A server on a full disk never started again once it was killed while opening

Status: fixed
Kind: crash or hang

**Found by** a tester of full disks.

**How it showed.** Deletes went on until they were refused. The server was restarted, and killed during the opening's flush. Every later start failed with "No space left".

**Cause.** The half-written files held the room that the reserves had lent. RocksDB deletes them only once it has opened. The loan was also short: a log of 10.4 MB gave 11.9 MB of tables.

**Fix.** The check before opening already reads the manifest and replays the log. If the store passes, the tables and blob files that it does not use are deleted before any room is lent, and their room goes back to `START-RESERVE`. The loan is larger by a quarter of the log.

**Cost.** Another program that takes all freed room can take that quarter too.

**Limit.** The part of the loan that the cut opening had not yet written stays free, and returns to the reserves only once the disk has room.

**Test.** `FullStoreTest.theFilesOfAnOpeningThatWasCutShortMakeRoomForTheNext`.
