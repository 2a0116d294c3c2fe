# A dead machine kept its vote on the time

Status: fixed
Kind: wrong answer

**Found by** a tester of the fixes, in the code.

**How it showed.** Of four simulated machines, one died with a fast clock. When a second clock ran fast, the two sound ones could not outvote it, and a moment lacked 4 of 40 writes.

**Cause.** A [panel](moments-go-by-the-leaders-clocks.md) was filled up to five with machines that were down, and their last readings ran on.

**Fix.** It is filled only up to three. Leaving out every such machine would be worse: with one of three down, the other two cannot tell which of them is wrong.

**Test.** `WrongClocksTest.aMachineThatIsDownDoesNotShieldAWrongClock`.

**Cost.** None.
