# `min_score` cuts other random scores than the hits show

Status: fixed
Kind: wrong answer

**Found by** a tester of the fixes to scrolls and cursors.

**How it showed.** With `random_score` without a seed, a `min_score` of 0.9 and a sort by `_score`, hits scored far under 0.9. Release `2e4dda70` does not do this.

**Cause.** Such a search is [read twice](future-now-decides-matches.md): at a rounded time for scores, and at the real time for `min_score`. The time was also the seed, so the two had unrelated scores.

**Fix.** Both readings take their seed from `SearchClock.seed`.

**Test.** `CursorsIT.aMinScoreCutsTheRandomScoresThatTheHitsShow`.

**Cost.** Sorted by `_score`, such a sample stays the same for up to two minutes, as its order does.
