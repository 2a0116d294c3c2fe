# Templates within their limit stopped backups

Status: fixed
Kind: crash or hang

**Found by** a tester of backups. Snapshots and restores were refused, or a snapshot never ended.

**Cause.** Jobs shared the templates' room in the map.

**Fix.** From feature level 16 they have their own, and a listed job can always save its progress.

**Test.** `ShippedLogTest.templatesLeaveRoomForBackups`.

**Cost.** The map's registry can be about twice as large.
