# Under restored coordinators, a stale server evicted the current ones

Status: fixed
Kind: lost data

**Found by** a tester of [forks](../forked-maps.md).

**How it showed.** A server was cut off and evicted, and the other two took writes and stopped. The coordinators came back from a backup, and the cut healed. When the two returned, 35 of 35 writes were gone, on green.

**Cause.** The stale server still ran in the epoch that the old map had, so its eviction of the others was accepted, and the next epoch got a second meaning. The map then seemed to cover theirs.

**Fix.** Until its map is vouched for, a leader begins no epoch of a running group while half of the in-sync set is unheard. A majority may still evict a silent server, or one dead machine would stop writes after every restart of the coordinators.
That server could itself have gone on alone and been given new members. So both steps are counted in the map's history, and together they are a named fork.

**Test.** `ForkedMapTest.aServerThatWasEvictedCannotEvictTheOthersUnderAnOlderMap` and `twoThatWereEvictedAndReplacedCanEvictTheThirdButThatIsAFork`.

**Cost.** If two servers of a group die while most coordinators are down too, the third [answers no search](survivor-waits-after-coordinators-restart.md) until one is back or declared lost. It took no writes before either.
