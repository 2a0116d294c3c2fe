# One cut link stopped the writes of a group of two for as long as it lasted

Status: fixed
Kind: crash or hang

**Found by** a tester of the core.

**How it showed.** With `--group-size 2`, the link between two servers was cut. Their groups refused writes, and health stayed red, though four other servers could have taken a copy.

**Cause.** The coordinators heard both servers, and each was in sync elsewhere, so neither counted as lost.

**Fix.** For a group with one copy, the leading coordinator asks its leader to probe the running members (`CutLinks`). One that has not answered for 10 s is replaced. The pair is tested until it works, and meanwhile no group is given both.

**Test.** `OneWayCutsTest.aPairThatCannotReachEachOtherIsSplitForGood`.

**Cost.** One more kind of message. A new leading coordinator forgets the pairs, and may join one in a group for another 10 s or so. A group of three that still has two copies is left as it is.
