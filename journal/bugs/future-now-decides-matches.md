# A `now` that was rounded up for scores decided matches

Status: fixed
Kind: wrong answer

**Found by** a tester of the fixes to cursors.

**How it showed.** Under a sort by score, `min_score` and `matched_queries` went by a time up to two minutes ahead. No release had this.

**Cause.** [A fix](fresh-first-pages-repeat.md) took optional clauses and functions to change only scores.

**Fix.** A query with a `min_score` or a name is parsed a second time if its scores read the clock. The real time decides what matches, and the rounded time gives the scores.
At first such queries went wholly by the real time, and their cursors repeated listings.

**Test.** `CursorsTest.aClockThatAlsoDecidesMatchesMovesNoScoreBetweenPages` and `aMinScoreGoesByTheRealTime`, and `CursorsIT.aClockThatDecidesMatchesIsNotRoundedUp`.

**Cost.** Servers run such a query twice. Under a sort by `_score`, a hit that is within two minutes of falling below `min_score` already shows the lower score.
