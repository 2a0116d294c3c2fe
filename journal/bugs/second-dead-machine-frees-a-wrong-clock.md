# A second dead machine set a wrong clock free

Status: fixed
Kind: wrong answer

**Found by** a tester of the fixes. Of four machines, one had a fast clock, and two sound ones died 17 s apart. A moment had 157 of its 201 listings.

**Cause.** Since [an earlier fix](dead-machine-keeps-its-vote.md), the first to die left the panel and lost its reading. At the second death it could get the third seat, and the good reading of the second was dropped too.

**Fix.** The readings of those that left stay until the panel has three votes, or has heard from all its members. That also covers a machine that has returned and has yet to answer.

**Test.** `WrongClocksTest.aWrongClockStaysOutvotedAsSoundMachinesDie`.

**Cost.** None.
