# A feed that always had `--same-feed` lost a listing to another's `--id-field`

Status: fixed
Kind: lost data

**Found by** a tester of [the fix for its twin](another-feeds-id-field-drops-listings.md), before its release.

**How it showed.** Feed A had `--id-field job_id`. Feed B had like columns, one job in two cities, and `--same-feed` from its first day. One city was lost, with exit code 0. It was lost too if B's first load had no option and shared a row with A.

**Cause.** `IdChoice` recorded a possible second feed only for a load with no option and no unchanged row.

**Fix.** It records one for every load that names no field, unless that has `--same-feed` and the index has some of its sampled ids. `load` then asks about repeated ids.

**Limit.** A file with `--same-feed` whose ids the index has is taken for a copy of their feed, as that option says.

**Test.** `FeedRecordIT.soIsAFeedThatAlwaysHadSameFeed` and `andOneThatSharesARowWithIt`.

**Cost.** A named feed that was once loaded with no option, or with only new ids, needs `--id-field` again for a file that repeats an id.
