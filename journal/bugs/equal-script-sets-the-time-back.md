# A held-up script with `ctx._now` set back a later one's time

Status: fixed
Kind: wrong answer

**Found by** a tester who paused one server for 3 s. `be0724e9` has it too.

**How it showed.** `views += 1; last_seen = ctx._now` was sent for one id through two routers, 1 s apart. Both got a 200, and in 10 of 48 listings `last_seen` ended 950 ms before the later request was sent. With no fault and 12 clients, gets saw it go back by up to 746 ms.

**Cause.** Equal scripts may pass each other. The leader ran the earlier one again on the later one's result, with the `ctx._now` of its first run.

**Fix.** A leader's run has the time of that run: the router's wall time, plus what has passed since on the router's own clock. So the order of equal scripts again changes nothing.
Refusing such a script as late would have made a counter with a timestamp take a commit for each increment. The leader's own wall clock would have brought in another machine's error.

The first fix let a date differ only if it was `ctx._now` itself. A tester's counter that set `ctx._now + 86400000` then fell from 480 writes a second to 25. Now a date may be any number or ISO instant that has moved no further than the clock. Another tester showed the same for fractions of seconds, and for a time that is not mapped, which may now differ too.

**Test.** `ScriptedUpdatesTest.aScriptThatIsHeldUpDoesNotSetBackTheTimeThatAnEqualOneHasStored`, and `aBusyCounterTakesNoTurnForEachConflict` for the pace.

**Cost.** `Rerun` has a new component at level 18. A script that stores the time in a text or keyword field now goes back to its router after each conflict, since its words change. At 100 a second, its median wait was 7.6 s and 73 of 600 got a 409.
