# A boost of 0 on a function_score changed its matches

Status: fixed
Kind: wrong answer

**Found by** a tester of search answers.

**How it showed.** With `min_score`, it matched nothing where OpenSearch matched 6 of 10. With `boost_mode: replace` it still scored.

**Cause.** Every boost went into the inner query, ahead of the functions. Lucene makes a boost of 0 a constant score over the unboosted query.

**Fix.** So does `FunctionScores`.

**A difference that stays.** The tester also found that a `boost` of 2 counts towards `min_score` in a filter, under `must_not` and in a sort by fields, where OpenSearch drops it. There one query has
other matches by where it stands and how hits are sorted. Here it has the same everywhere, and the manual lists the difference.

**Test.** `ScoresAndMatchesIT.aFunctionInAFilterOrWithABoostOfZeroKeepsItsMatchesAndScoresNothing`.

**Cost.** None.
