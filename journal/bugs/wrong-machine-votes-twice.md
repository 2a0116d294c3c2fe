# A machine with a wrong clock voted twice

Status: fixed
Kind: wrong answer

**Found by** a tester of the fixes. Three machines had two servers each, and one had a fast clock. A sound machine died, the other one's servers restarted, and a server of the fast one died. A moment had 126 of its 201 listings.

**Cause.** Since [an earlier fix](second-dead-machine-frees-a-wrong-clock.md), the dead server's reading stayed while its sibling took its seat. The fast machine had two votes against one.

**Fix.** `AgreedClock` keeps one reading for each machine, and a server that votes keeps none of its own machine.

**Test.** `WrongClocksTest.aMachineVotesOnceThoughOneOfItsServersDies`.

**Cost.** None.
