# `latest` was refused for a log that was turned on after every server was replaced

Status: fixed
Kind: other promise

**Found by** a tester of backups. After a snapshot, drains replaced every server, one new server restarted, and `log_interval` was set. `latest` got a 400 that spoke of old disks.

**Cause, fix and cost.** Those of [new servers that passed for old disks](replaced-servers-pass-for-old-disks.md).

**Test.** `LogAfterNewServersTest.aLogCanBeTurnedOnAfterEveryServerIsReplacedAndOneRestarts`.
