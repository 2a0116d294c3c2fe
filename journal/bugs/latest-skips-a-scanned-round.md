# `latest` left out what a scan had just shipped

Status: fixed
Kind: lost data

**Found by** a tester of backups. The log was turned on after a snapshot. A restore until `latest` gave the bare snapshot.

**Cause.** A scan ends after its round's time, so only the next round makes it restorable.

**Fix.** That round follows at once. `latest` waits for it and names its moment, and `_log` shows only rounds that can be restored.

**Test.** `ShippedLogTest.latestHasWhatAScanHasJustShipped`.

**Cost.** `latest` reads the rounds' lists once more.
