# Servers that were paused through a restore of the map kept one that differed from the coordinators'

Status: fixed
Kind: other

**Found by** a developer, in simulation, while fixing [the same for routers](paused-router-forks-its-map.md). No wrong answer was looked for.

**How it showed.** The coordinators went on from a backup, and passed the servers' version while every server that knew a later one was paused or cut off. If the lost changes touched no index, pin, epoch or server's number,
nothing was merged. The servers put the new steps on top of their own map, and kept other generations, members or states of servers than the coordinators had.

**Cause.** `covers` and the fingerprint leave those out, and a step does not say which map it was made from.

**Fix.** A leader whose map could be from a backup already asks every server to vouch for it. The question now has a version and the checksum of the whole map. A running server answers once it has that version.
If its map differs, the leader merges it and skips ahead, so every node takes a whole map. Generations are kept. A lost drain or change of members must be asked for again, as when stopped servers are overtaken.

**Rejected.** Having servers ask for a whole map after a silence, as routers do. Servers feed each other, so two that were paused together would confirm each other's map. A checksum in every step would need a new format.

**Test.** `ForkedMapTest.aServerThatWasCutOffWhileAnOlderMapPassedItsVersionEndsWithTheLeadersMap`. On a cluster, servers that were paused through a restore that lost only generations are now merged, and were not before. Without the restore nothing is merged.

**Cost.** After a restart of most coordinators at once, each server encodes its map once more, and a running one vouches only when it has caught up.
