# A column that equalled the id stopped the feed's next file

Status: fixed
Kind: other promise

**Found by** a tester of [the choice of ids](unchanged-rows-prove-the-wrong-ids.md), before its release.

**How it showed.** `--same-feed` asked for `--id-field` when new rows named old listings in `original_id`. With no record, it also asked when an RSS item's `link` first differed from its `guid`. 0.3.0 loads both.

**Cause.** A field was a rival even if the listings with ids from it had the same value in the chosen field. And nothing broke a tie between two fields.

**Fix.** Such listings no longer count for a rival. With no record, a tie goes to the field with the usual name.

**Test.** `FeedRecordIT.aColumnThatNamesEarlierListingsIsNoRivalOfTheId` and `ofTwoFieldsThatWereEqualTheUsualOneGivesTheIds`.

**Cost.** A feed with no record whose named field has always equalled the usual one gets the usual one's ids under `--same-feed`, as in 0.3.0.
