# An index from before 0.3.0 misses plurals under `jobs` until it is redefined

Status: open
Kind: wrong answer

**Found by** a review of the manual and the journal.

**How it shows.** In an index that was created below feature level 17, `mechanic` does not find "Mechanics wanted". Likewise, one from below level 18 ranks `search_as_you_type` otherwise than OpenSearch around stop words, and its scripts see each boolean once.

**Suspected cause.** [The fix for plurals](plurals-miss-under-jobs.md) is a new [version of the analysis](../analysis-versions.md). An edition keeps its version for life, and nothing starts a redefinition unasked.

**What is done.** Health and `status` name such an index under `notices`, and likewise servers whose release of Java is not the router's. The status stays green, since upgrades wait for green. `LastingServiceTest.healthNamesItUntilItIsRedefined` and `TwoAnalysesTest`.

**To try.** Rebuild such an index in the background. That takes the disk and memory of a second index, and changes what a `term` query finds, so it is left to the operator.

**Test.** `LastingServiceTest.anIndexOfAnEarlierReleaseComesToFindPlurals` and `soDoesItComeToTheRestOfTheNewestAnalysis` are expected to fail.
