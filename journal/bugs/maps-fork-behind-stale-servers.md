# A restored map can fork if most of a group is as old as the backup

Status: open
Kind: lost data

**Found by** a developer, as the limit of the fix for [a refused write under a restored map](old-map-takes-definitions.md).

**How it shows.** An index is redefined while most of a group's members are down. The coordinators then go on from a backup that lacks the change, and those members start first.
They confirm the old map, so it takes new definitions. When a server that knows the lost change starts, the merge keeps the definition with more changes, and the other is lost. No listing is erased.

**Cause.** `Vouchers` asks most of one group, but a change to an index is acknowledged before any server has stored it.

**Why it is open.** No fix was tried. Asking every server would stop all changes to indexes after an election while any server is down, which in a large cluster is always.
The other way is to acknowledge a change only once most of every group has stored it, which stops them while any group is down.

**Test.** `LostMapTest.aDefinitionOutlastsAnOlderMapThatMostOfAGroupHasConfirmed`, which is expected to fail.
