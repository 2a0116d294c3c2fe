# Edits that were folded together took their versions out of order

Status: fixed
Kind: wrong answer

**Found by** seed 9 of `ApiSimulationTest`, once other changes had shifted its timing.

**How it showed.** A write that came at 34.7 s got version 7, and one that came at 33.0 s got version 8. Neither was ever stored, since both were folded into a third, which came last and was stored as version 9. So only the replies were wrong.

**Cause.** A rider is put before all of a part's edits, but was compared only with the last of them. By reading, riders were not compared with each other either.

**Fix.** A rider must have come no later than the part's first edit, and no earlier than the rider before it. Any other waits its turn, and is then superseded.

**Test.** `BusyIdTest.editsThatAreFoldedTogetherTakeVersionsInTheOrderInWhichTheyCame`.
