# An index from before 0.3.0 misses plurals under `jobs` until it is redefined

Status: open
Kind: wrong answer

**Found by** a review of the manual and the journal.

**How it shows.** In an index that was created below feature level 17, `mechanic` does not find "Mechanics wanted". Health does not name the index.

**Suspected cause.** [The fix for plurals](plurals-miss-under-jobs.md) is a new [version of the analysis](../analysis-versions.md). An edition keeps its version for life, and nothing starts a redefinition unasked.

**To try.** Rebuild such an index in the background, or add a word's other forms to searches of it.

**Test.** `LastingServiceTest.anIndexOfAnEarlierReleaseComesToFindPlurals` is expected to fail.
