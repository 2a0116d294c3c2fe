# A returning lost server dropped its deletes, and edits that a reloaded backup hid

Status: fixed
Kind: lost data

**Found by** a tester of the operator's procedures.

**How it showed.** An export of version 1 was loaded after a loss. The servers returned with version 2, and set none of it aside.

**Cause.** Any later write won, whatever its version. Tombstones, and entries that were logged but not applied, were not looked at.

**Fix.** External versions decide. A later write with a lower internal version makes a separate, contested file. Deletes of live listings become a bulk of conditional deletes. A lost holder also compares with a running group that kept other holders.

**Test.** `ReturnedServerIT.soItDoesWithDeletesAndWithEditsThatAnOlderBackupHides`.

**Cost.** Such a server reads its groups once before it joins.
