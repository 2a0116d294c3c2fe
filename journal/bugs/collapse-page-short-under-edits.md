# A collapsed page with inner hits came short under edits

Status: fixed
Kind: wrong answer

**Found by** a tester of search answers.

**How it showed.** While sort values were edited, pages of 40 to 160 of 300 groups could come short, and named no server. A tester of the core found the same while the oldest listings were deleted at 800 a second: 39 of 414 pages, most of them empty.

**Cause.** One search finds the groups, and a second their inner hits. A group that had fallen behind the page in between left a gap. After 20 tries the page was given with its gaps.

**Fix.** Later tries find ever more spare groups, which fill the gaps. If a hit then turns out to have changed, the router takes in the furthest of them, to get ahead of the feed.
If no group follows them, none can be skipped, so one that fell behind may stay. After 20 tries the search is a 503.

**Tests.** `CollapsedPagesTest.aCollapsedPageIsFullThoughAGroupFallsBehindBeforeEverySearch` and `aCollapsedPageGetsAheadOfAFeedThatDeletesWhateverComesFirst`.

**Cost.** Each later try takes two searches and not one, with up to 1,000 spare hits, or a page of spare groups if that is more.
