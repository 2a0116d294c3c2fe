# A scroll or point in time left out a listing that was edited twice as it opened

Status: fixed
Kind: lost data

**Found by** a tester, on real processes.

**How it showed.** With no fault, and a feed that renewed 600 listings in bulks, 54 of 170 scrolls ended with a 200 after 580 to 599 hits. A point in time lacked such listings for as long as it lasted.

**Cause.** `PlaceFinder` follows a listing's kept versions from the view's start. It accepted the chain only if that passed the seal, or ended at exactly the version that the search index showed. With a second edit in the store and not yet in the index, neither held, and `Places` kept that verdict.

**Fix.** The chain need only reach the version that the index shows. A verdict of no match now rests only on a deletion or a version that did not match, which no later write changes.
The other comparisons of index and store were read: `Readiness`, `Vacancies` and the check for a replaced copy all let the store be ahead.

**Not chosen.**

- Make each page wait until the index has reached the seal. Under a feed, that adds the index's lag of up to 2 s to every second page. And a group that splits between start and seal has a half that may never reach it.
  It would also close one gap, which is from reading and has not been seen: a listing leaves the matches and returns during the first page, and a later page comes from a copy whose index has neither edit. That page has a hit which the total did not count.

**Test.** `PinnedViewsTest.aListingThatIsEditedTwiceAsAScrollOpensIsGivenThoughTheIndexesTrail`.

**Cost.** None.
