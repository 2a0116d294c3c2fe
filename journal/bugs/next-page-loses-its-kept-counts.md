# A point in time's next page missed the counts that its first page left

Status: fixed
Kind: other promise

**Found by** a tester. None of these faults was released.

**How it showed.** Once [the counts of the start were dropped](point-in-time-outlives-its-counts.md), a next page was a 404 if it added `track_total_hits: false`, had its keys in another order, or followed a new spelling of a fuzzy word.
With `max_result_window` under 10, every search by score in a point in time was a 400.

**Cause.** The counts' key was a hash of the body's text and of the plan of the moment. That body had lost its `size`, which then was 10.

**Fix.** The key is [the search's identity](new-spelling-repeats-a-filled-page.md) and the words that the page weighs. The words are in it because a page with further facets needs counts that were not left, and would get wrong ones.

The page was also a 503 while one keeper was silent, since that one might have had the whole version. The kept counts now serve then too.

**Test.** `LastingServiceTest.soItDoesThoughAKeeperHasJustDied`, `soItDoesThoughTheNextPageHasOtherOptionsAndAWordHasANewSpelling` and `PointsInTimeTest.aWindowUnderTheDefaultSizeAllowsASearchByScore`.

**Cost.** A page by score in a point in time is parsed up to twice more than before. Not timed.
