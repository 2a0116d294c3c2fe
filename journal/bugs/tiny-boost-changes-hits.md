# A boost of 1e-45 gave the wrong hits

Status: fixed
Kind: wrong answer

**Found by** a tester who compared answers with the last release's.

**How it showed.** With scores of a few times the least float, listings that should have won a tie were left out.

**Cause.** Bounds on scores were widened by a part of themselves. So near to 0, rounding moves a score by a fixed step, which can be all of it.

**Fix.** `Slack` widens bounds by a fixed amount too.

**Test.** `BestFirstTest.findsTheBestWhereScoresAreSoSmallThatRoundingDecides`.

**Cost.** Such a search rules out few matches unscored.
