# An older map made the servers erase every index that it lacked

Status: fixed
Kind: lost data

**Found by** a tester of storage. Two related leads were read in the code: `Salvage` waits only 2 s for servers' maps, and a restored map with older epochs left groups down for good.

**How it showed.** After a full stop, coordinators went on from an old `map.log`. Health turned green, and an index of 500 listings was gone from all three record stores.

**Cause.** Servers kept the map only in memory, and took an index's absence for its deletion.

**Fix.** A server writes the map into its record store before it acts on a change to its groups or to the indexes. The map records deleted indexes.
`MapGuard` lets a server take only a map that covers the one that it knows: the same founding, no lower epoch or mapping version, and every index listed or recorded as deleted.
Otherwise the server offers its map, and the leader merges the two. That works at any time, so a server that `Salvage` missed is no longer a risk.
A router that alone holds a lost version is overtaken.

Comparing versions was the first idea, but an old map's version climbs as it marks servers down. Making the leader wait for all servers was dropped too: one of 2,000 is always dead.
Groups can be merged one by one, because a group restarts only once its holders have registered.

**What is left.** If the older map has meanwhile given the same number to another server, or the same id to another index, the server waits and logs why. Deleting that index ends the wait.
A new server that took the number has to be stopped, and the coordinators restored again. If both maps changed one mapping and the older one changed it more often, its definition wins.

**Stores of earlier releases.** Such a store has no map, and at first only its logs' version protected it, which an old map climbs past. Now the coordinators' first command
notes the version at which the earlier release left off, and such a store takes only a map that had got as far as it had by then. Otherwise it waits, since it has no
definitions to offer. Keeping the unlisted indexes' bytes and going on was rejected: the older map can give their ids to new indexes.
`EarlierReleasesIT.anOlderMapAtTheFirstStartErasesNothing` shows it.

**Test.** `LostMapTest`, each case of which was seen to fail with its part of the fix taken out, and the tester's script, which failed on d0e3946 and holds now. The fault simulator's servers run the guard.

**Cost.** Each change of a server's groups, of an index or of the pinned words writes and syncs the whole map on that server. `map.log` is format 6, and the map grows by some ten bytes for each index ever deleted.
