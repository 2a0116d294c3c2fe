# A feed with `_id`s forgot its `--id-field`, and was doubled

Status: fixed
Kind: wrong answer

**Found by** a tester of [the feed's record](../what-a-feed-means.md), before its release.

**How it showed.** MongoDB's export was loaded with `--id-field job_id`, and its next copy with `--same-feed`. Each listing was then there under both ids, with exit code 0. 0.3.0 does the same.

**Cause.** A file whose rows all had an `_id` neither wrote the record nor read it.

**Fix.** It does both. If the index has sampled rows under a recorded field or their content, `load` stops and names the option. With `--same-feed` the record alone stops it, since a second tester's old rows were too few to be in the sample. It does not apply that option itself, since a row's `_id` comes first in every other load.

**Limit.** It takes a record, and without `--same-feed` a sampled row that the index has.

**Test.** `FeedRecordIT.aFeedWhoseOwnIdsWereOverriddenIsNotDoubledUnderThem`, `norIsItsNextCopyIfTheSampleHasOnlyNewRows` and `anOwnIdThatEqualsTheNamedOneNeedsNoOption`.

**Cost.** One read of up to 32 ids for each recorded field. Such a feed needs its option each time. Another with the same fields needs `--id-field _id` beside it, in place of `--same-feed`.
