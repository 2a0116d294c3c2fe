# A merge of maps drops templates, pipelines and repositories

Status: fixed
Kind: lost data

**Found by** a tester of power cuts.

**How it showed.** After coordinators were put back from a backup, the registry was an older one than the backup had.

**Cause.** Servers stored no map when only the registry changed, and a merge took the registry of the map with the higher version.

**Fix.** Servers store every such change. From feature level 16 an entry dates the registry, and a merge takes the newer one and the higher level. It costs each server a write per change.

**Test.** `MapMergerTest.everyPartOfTheMapOutlivesAStaleMapWithAHigherVersion`, which also fails for a new part of the map.
