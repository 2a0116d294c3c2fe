# A listing whose spelling was edited dropped out of a fuzzy scroll, though it still matched

Status: fixed
Kind: wrong answer

**Found by** a tester of paging.

**How it showed.** A fuzzy word had `max_expansions` 10, and never more than two terms. One listing was edited from "nurse" to "nurses" between pages, and a scroll and a point in time each gave 29 of 30.

**Cause.** The word's terms are fixed at the first page, so that pages keep their order. The edited listing had none of those.

**Fix.** On pages, a fuzzy or prefix word that had fewer terms than its limit also matches any other that fits, with no score. So the scores are those of before, also beside a router of 0.3.0. A word that is at its limit stands for just those terms, as the manual says. Each synonym has its own limit, which a second tester found that the first fix missed.

**Test.** `PointsInTimeTest.aListingStaysIfItIsRespelledWithinAWordsLimit` and `soItDoesIfOnlyASynonymOfTheWordIsAtItsLimit`.

**Cost.** Such a page looks for the word's terms, as one with the default limit does.
