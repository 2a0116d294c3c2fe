# A new spelling made a point in time's second page repeat the first

Status: fixed
Kind: wrong answer

**Found by** a tester. The twin that skips a listing was found while fixing it.

**How it showed.** A fuzzy word had `max_expansions` 10, and the first page by `from` was [filled up](filled-first-page-repeats-after-restarts.md). A new listing then said "nurses". The second page was a 200, with three listings of the first. So it was with `track_scores` on one page alone, or a script's `params` in another order.
If the last listing with a spelling was deleted from the first page, the second page skipped a listing.

**Cause.** The note's key was a hash of the page's plan, which has the terms of the moment and depends on options that change no order. A term that was gone also took its listing's position with it.

**Fix.** `MatchPages.identity` names a search by the plan of its `query`, `post_filter`, `min_score`, `slice` and `sort` alone, with sorted keys and no expansions. The note and the [kept counts](next-page-loses-its-kept-counts.md) both use it.
The keepers also hold the terms that each word had at its first use in a point in time, and a lasting note that they do. If the terms are gone, the page is a 404.

| Other key | Why not |
|---|---|
| The request's text | `"n"` and `{"n": "asc"}` would be two searches, and their pages would repeat listings. |
| The point in time alone | One filled page would refuse the later pages of every other search and slice. |

A keeper is now heard out before a note counts as absent. Two that had just returned could otherwise outvote the one that had it. That showed in a simulated cluster, and in none of 500 tries on a real one.

A point in time that was opened before an upgrade ended takes no notes, so there such a word's later pages by `from` or by score are a 404.

**Test.** `PointsInTimeTest.norAfterANewSpellingOrWithOtherOptions`, `norWithAScriptsParametersInAnotherOrder` and `aSpellingThatIsGoneMovesNoListingToAnEarlierPage`. `KeepersTest.aNoteThatOneKeeperHasIsNotOutvoted`, and `PagingInAnUpgradeTest.aWordWhoseTermsMayHaveChangedIsPagedOnlyByACursorWithoutScores`.

**Cost.** Not timed. A word's first use in a point in time takes five rounds to the keepers and an fsync, and is a 503 if none answers. That word is a 404 there after a restart of all nodes, or once the keepers have dropped a note as new as the point in time. While a keeper is silent and not yet marked down, each round for a lasting note takes 3 s.
