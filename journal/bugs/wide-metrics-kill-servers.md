# Averages over millions of matches ran every server out of heap

Status: fixed
Kind: crash or hang

**Found by** a tester.

**How it showed.** At 17M listings, sixteen clients asked for `stats` and an average under each of three filters. All three servers exited within 12 s. Before that, term searches waited up to 10 s.

**Cause.** Each segment's matches were listed in an array of their own, again at each level of aggregation, and no limit counted them. Threads kept the arrays. The plan counted as cheap, whatever it matched.

**Fix.** `SlotLists` gives a search arrays for 262,144 matches, and the rest take turns in one array. A cheap thread hands a search that proves costly back to its router. The collector may take back the sights of bases and the letters of terms. See [working memory](../working-memory.md).

**Test.** `LargeIndexTest`, `SightTest` and `CostlyMatchesTest`.

**Cost.** Past 262,144 matches, each facet lists them again. A search that proves costly takes one more round trip, and up to 20 ms more.
