# Creating an index waited 30 s on full disks

Status: fixed
Kind: other

**Found by** a tester of the known bugs.

**How it showed.** With disks 96% full, `PUT /fresh` answered only at its timeout.

**Cause.** It waited for yellow, and full disks keep health red.

**Fix.** It answers at once, with `shards_acknowledged: false`, if health is red and a disk is full.

**Test.** `FullDiskIT`, which creates indexes again where it had been changed to edit a mapping.
