# A refused write under a restored map erased a mapping, or shadowed an alias

Status: fixed
Kind: lost data

**Found by** a tester of storage, in two ways.

**How it showed.** The coordinators started from a backup, and a router was up before the servers. Writes got 503, but each first changed a definition or created an index.
After the merge a field was gone from a mapping, an alias was on two indexes, or an empty index had an alias's name.

**Cause.** The merge takes the definition with the higher count of changes, and does not read aliases. Both are right only if one side alone has changed.

**Fix.** `Vouchers` keeps a new leader from creating or redefining an index until most members of some group have shown that its map covers theirs. Deleting one needs no such wait.
A chain of hashes in each definition was considered. It would show the fork, but not mend it: aliases tie several definitions together.

**What it cannot do.** If most of a group missed a change that the backup lacks too, and they start first, the two maps could still fork. [A later fix](maps-fork-behind-stale-servers.md) asks every server.

**Test.** `LostMapTest.anOlderMapDefinesNoIndexUntilTheServersHaveConfirmedIt`. Two older tests there made an index with no server running, and now do it with servers that have empty disks. Both of the tester's scripts hold, with their controls.

**Cost.** A new leader fetches about three maps. Changes to indexes wait for that, usually half a second, and get a 500 while no group has most of its members running.
