# A router asked only once for another's fuller counts

Status: fixed
Kind: wrong answer

**Found by** a tester, who read [the borrowing of counts](survivor-publishes-partial-counts.md). That was never released.

**How it showed.** In a simulated cluster, a router started while the keepers were away and the other router was paused. It scored by a quarter of the listings for as long as the keepers stayed away.

**Cause.** A router that had been asked counted as having nothing better, even if it had not answered within its second.

**Fix.** If one was silent, they are asked again at the next announcement.

**Test.** `KeepersTest.soDoesOneThatStartsMeanwhile`.

**Cost.** Up to three calls for each announcement, while a router has partial counts and another is silent.
