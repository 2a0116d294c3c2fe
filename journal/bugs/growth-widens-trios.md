# A cluster that grew in trios gave each server a neighbour too many

Status: fixed
Kind: other

**Found by** a review of loosened tests. The limit of 11 neighbours had been raised to 12.

**How it showed.** With `evenkeel.trios`, 3 servers that became 150 had 11.1 and 11.2 neighbours on average, in two seeds.

**Cause.** The planner parts two servers that share too many groups, if one has under six neighbours. Every newcomer has that few until it has its groups, so good seats were moved. Without that step the means were 10.1 and 10.2.

**Fix.** Servers are parted only once seats are even. The mean is 10.1.

**Test.** `GroupPlannerTest.aClusterThatGrowsKeepsFewNeighboursForEachServer`, with its limit of 11.

**Cost.** None.
