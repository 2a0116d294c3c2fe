# Scrolls and search_after skipped or repeated unchanged listings

Status: fixed
Kind: wrong answer

**Found by** testers of the manual's caveats, of search answers and of indexes, in four cases.

**How it showed.** A default scroll with 30 s between pages showed 100 of 300 listings twice. Paging two indexes skipped 55 of 400. A change of synonyms made a scroll skip 164 of 300.

**Cause.** A cursor named one version of one index's statistics. Whenever that was not found, the newest was taken in silence. Nothing tied it to the way that queries are read.

**Fix.** A scroll's id holds the counts that its query asks for (`Extract`). A cursor's mark covers the version and the index's analysis, and for several indexes all their marks (`Pins`).
What cannot be found is a 404. Versions are kept by bytes, so a small index has 256 and not 16.

**Choices.** Putting the plan itself in the scroll id would have survived a change of synonyms, but a client could then send a plan past every limit. A hash of the plan would end
scrolls whenever a listing adds a field. A hit's own `_score`, sent as a cursor, looked like a mark once in 512 times. That was harmless before, and is now told apart.

The tester's script for synonyms restates a field without its `analyzer`, which [is a 400](definition-wrong-answers.md). With the analyzer stated, all three of its scrolls end with the 404.

**Limit.** A mark has 24 bits. One expired cursor in 65,000, at worst, is taken for a kept version's.

**Tests.** `PagingIT` and `CursorsTest`. `StatisticsClientTest` asserted the fallback, and now asserts that there is none.

**Cost.** Longer scroll ids. A cursor that outlives its version gets a 404, on a small index under steady writes after about four minutes. A search of several indexes is parsed once more.
