# After a new field, the second page by `from` repeats the first

Status: fixed
Kind: wrong answer

**Found by** an independent reader of [the fix for new spellings](new-spelling-repeats-a-filled-page.md). No release had it.

**How it shows.** In a point in time, a fuzzy search of `title*` had its first page filled after a delete. A write then mapped `title2`. The second page was answered, though it would repeat a listing, and was due a 409.

**Cause.** A search was known by its plan under the mapping of the moment. The new field changed that, so the note of the first page was not found.

**Fix.** It is known by its plan under the mapping of the start.

**Left to try.** Two routers that make a word's first use at once, with different terms, might leave the keepers split. That was read, and not shown.

**Test.** `PointsInTimeTest.norAfterANewFieldThatAPatternTakesIn`.
