# A delete by query with `min_score` deleted listings that had not matched

Status: fixed
Kind: lost data

**Found by** a tester of clients and search answers.

**How it showed.** A query matched 4,495 listings of spam. Its delete removed 4,670, and reported no failure.

**Cause.** Each page was weighed anew. The deletes made the word rarer, so its weight rose, and good listings crossed the threshold.

**Fix.** A write by query takes the weights once, as a scroll does.

**Test.** The first deleted 31 for 15. A write by query now refuses a `min_score` on the scores of words, which `ExactWritesByQueryIT` holds.

**Cost.** Such a task holds one version of the statistics until it ends.
