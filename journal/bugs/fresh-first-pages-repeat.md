# With a decay from now, search_after repeated listings

Status: fixed
Kind: wrong answer

**Found by** a tester of clients.

**How it showed.** Each of 30 pages had the same 20 listings, with no write.

**Cause.** The cursor pinned the weights but not the time, so listings that had been shown sank below it. `random_score` without a seed, and a range on `now` in a function or an optional clause, had the same fault.

**Fix.** Where `now` only changes scores, a search that sorts by score rounds it up to two minutes. Four more spare bits of the score name that period. The whole period is also
added to the weights' mark, so an older cursor leads to a version that is not kept, and gets a 404. A score of 0 is marked too, since time brings others down to it.
Rounding every `now` was dropped, because filters would then show expired listings. Refusing the cursor was dropped, because the search is an ordinary one.

**Test.** `CursorsIT.scoresThatReadTheClockStayAsOnTheFirstPage`. `CursorsTest`, which was written with the fix, moves the clock.

**Cost.** Such scores are those of up to two minutes later, and their cursors last 26 to 28 minutes. A sort value of 0 reads as about 1e-315.
