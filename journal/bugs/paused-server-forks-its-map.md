# Servers that were paused through a restore of the map can keep one that differs from the coordinators'

Status: open
Kind: other

**Found by** a developer, in simulation, while fixing [the same for routers](paused-router-forks-its-map.md). It was not shown on a cluster, and no wrong answer was looked for.

**How it shows.** The coordinators go on from a backup, and pass the servers' version while every server that knew a later one is paused or cut off. If the lost changes touched no index, pin, epoch or server's number,
nothing is merged. The servers put the new steps on top of their own map, and keep other generations, members or states of servers than the coordinators have.

**Cause.** `covers` and the fingerprint leave those out, and a step does not say which map it was made from.

**Rejected.** Having servers ask for a whole map after a silence, as routers do. Servers feed each other, so two that were paused together would confirm each other's map. If a server in doubt gave nothing out,
no router could start while the coordinators are down. A fix needs each step to name the map before it, by a checksum that the map carries. That was not made.

**Test.** `LostMapTest.aServerThatWasCutOffWhileAnOlderMapPassedItsVersionEndsWithTheLeadersMap` is expected to fail.
