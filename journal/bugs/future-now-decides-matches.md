# A `now` that was rounded up for scores decided matches

Status: fixed
Kind: wrong answer

**Found by** a tester of the fixes to cursors.

**How it showed.** Under a sort by score, `min_score` and `matched_queries` went by a time up to two minutes ahead. No release had this.

**Cause.** [A fix](fresh-first-pages-repeat.md) took optional clauses and functions to change only scores.

**Fix.** Searches with `min_score`, and named clauses, use the real time.

**Test.** `CursorsIT.aClockThatDecidesMatchesIsNotRoundedUp`, which was not run without the fix.

**Cost.** Their scores follow the clock from page to page, so such a cursor can still repeat a listing. That has no test.
