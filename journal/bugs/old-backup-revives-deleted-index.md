# A backup from before the upgrade brought back a deleted index

Status: fixed
Kind: wrong answer

**Found by** a tester of the fixes to storage.

**How it showed.** Under d0e3946 `map.log` was backed up, and `jobs` was deleted and loaded again. After the upgrade the coordinators went on from the backup. The old, empty index took the name, and the live one became `jobs-8`.

**Cause.** The merge dropped an index only for a recorded deletion, and d0e3946 recorded none.

**Fix.** An index that the earlier release made before both maps left it was once in both. If one lacks it, the merge records its deletion.
Going by the later map's upgrade alone was rejected: it would delete an index that was made after the restore, since that can get a low id.

**Test.** `MapMergerTest`.

**Cost.** None.
