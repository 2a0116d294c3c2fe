# A restored map could fork if most of a group was as old as the backup

Status: fixed
Kind: lost data

**Found by** a developer, as the limit of the fix for [a refused write under a restored map](old-map-takes-definitions.md). A tester of storage saw a server's number given twice, which has the same cause.

**How it showed.** An index was redefined while most of a group's members were down. The coordinators then went on from a backup that lacked the change, and those members started first.
They confirmed the old map, so it took new definitions. When a server that knew the lost change started, the merge kept the definition with more changes, and the other was lost.
A new server that started first got the number of one that the backup lacked, and the two maps could not be merged at all.

**Cause.** `Vouchers` asked most of one group, but any one server can be alone in knowing of a change. Registration asked nobody.

**Fix.** Asking every server after every election had been rejected, since in a large cluster one is always down. But a map can be from a backup only if most coordinators have restarted.
So each remembers, in memory, that it has followed a leader whose map was confirmed (`Assurance`). A leader that hears this from most of them asks no server. Any other defines no index and numbers no server until every server
that is not gone has shown that it knows nothing more. They answer with a fingerprint, and only a map that differs is fetched. Health, and the 500 of a change that waited in vain, name the servers.

Leaving out servers that are down and hold no group was considered. The restored map would itself replace the ones that know more, and so stop waiting for them.

**Test.** In `LostMapTest`: `aDefinitionOutlastsAnOlderMapThatMostOfAGroupHasConfirmed`, `aNewServerDoesNotGetTheNumberOfOneThatAnOlderMapLacks`, and two for when the wait applies.

**Cost.** After a restart of most coordinators at once, a server that is down stops changes to indexes, new fields and new servers until it returns or is declared lost. After a mere election, such changes need no server.
Each coordinator's entry in the status has one more field, `awaited`.
