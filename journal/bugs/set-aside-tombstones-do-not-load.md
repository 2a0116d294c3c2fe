# Deleted ids that were set aside did not load

Status: fixed
Kind: lost data

**Found by** a tester of servers that return after `declare-lost`.

**How it showed.** `load` refused them, so a late write of a lower external version got a 201.

**Cause.** It took deleted ids only from a whole export.

**Fix.** It takes them from any file, under an export's conditions.

**Test.** `ReturnedServerIT.soItDoesWithDeletesAndWithEditsThatAnOlderBackupHides` has the lines, and `DeletedIdsIT` loads them.

**Cost.** None.
