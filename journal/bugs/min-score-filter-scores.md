# A function_score with min_score scored from within a filter

Status: fixed
Kind: wrong answer

**Found by** a tester of search answers.

**How it showed.** As the only clause of a `bool`, in its `filter`, it added its scores, which reversed an order.

**Cause.** `Nodes.unscored` left a least score as it was, and a lone filter is unwrapped.

**Fix.** It is wrapped in a constant score of 0.

**Test.** `ScoresAndMatchesIT.aFunctionInAFilterOrWithABoostOfZeroKeepsItsMatchesAndScoresNothing`.

**Cost.** None.
