# Stopping one side of a fork took the other side's leader

Status: fixed
Kind: other promise

**Found by** a tester, on real processes.

**How it showed.** The operator stopped the two coordinators of the given-up side, some seconds apart. The kept side's coordinator then had no majority.

**Cause.** When the first stopped, the second lost its leader, found the other side's, replaced its store and became a voter there. Nobody had chosen a side.

**Fix.** A leader's answer to a survey has its map's history. A running coordinator whose map has forked from that keeps its store and says so, until it is restarted.

**Test.** `DeclaredLostTest.aCoordinatorThatLosesItsLeaderJoinsTheOtherSideOnlyAtItsRestart`.

**Cost.** The history is a new component at feature level 18, so the fix holds from that level. Such a coordinator needs the restart that the manual's steps already have.
