# An upgrade made a type-ahead scroll drop listings

Status: fixed
Kind: wrong answer

**Found by** a tester of answers. It was never released.

**How it showed.** Paging by score for `night secretaries` began on 0.3.0. A new router ended the scroll after 15 of 30 listings, and the point in time gave 35 hits.

**Cause.** [A respelled last word](typing-men-finds-managers.md) has other matches and scores since that release, and nothing in an id or a cursor said by which reading its pages had gone.

**Fix.** Such a word adds a stride to a cursor's mark, so either release refuses the other's. An id notes the feature level at its start, and such a search gets a 404 in one from below 18. A scroll of it does not begin there, since an old router could give its next page.

**Test.** `PagingInAnUpgradeTest.aWordThatTheReleasesReadOtherwiseIsNotPaged` and `CursorsTest.soDoesARespelledWord`.

**Cost.** Those refusals, for those words alone.
