# One feed's `--id-field` made another lose a listing

Status: fixed
Kind: lost data

**Found by** a tester of the [feed's record](../what-a-feed-means.md), before its release.

**How it showed.** Feed A was loaded with `--id-field job_id`. Feed B had like columns and one job in two cities, stored as `B1` and `B1~2`. B's next load, with `--same-feed`, put the second city under both ids, with exit code 0. It did so too if 0.3.0 had loaded B.

**Cause.** The record kept one answer for all like feeds, and a named field skipped the comparison with the index. So A's "the last row wins" was applied to B unchecked.

**Fix.** `--same-feed` always compares. The record matters only if the file repeats an id and the index has no listing like `B1~2` for it. The record keeps both answers, and counts listings that were there before it as a feed that named nothing. With both, `load` asks. Keeping both answers was not enough by itself, since 0.3.0 left none.

**Limit.** A feed that a user other than the admin first loads after a like one was named leaves no sign. If it later repeats an id for the first time, the last row wins, and `load` prints that.

**Test.** `FeedRecordIT.aFeedKeepsItsNamesakesBesideOneWhoseIdWasNamed` and `andIsAskedAboutItsFirstOnes`.

**Cost.** `--same-feed` reads a named feed once more, as in 0.3.0. A feed's first load with `--id-field` makes one search.
