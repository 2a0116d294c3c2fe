# In a rolling upgrade, a point in time's second page repeated the first

Status: fixed
Kind: wrong answer

**Found by** a tester of answers. It was never released.

**How it showed.** A new router filled up a first page that had lost three listings. A router of 0.3.0 gave the second, with three of the same.

**Cause.** That release neither reads nor leaves [the note](filled-first-page-repeats-after-restarts.md) of such a page.

**Fix.** A first page is filled only in a point in time that was opened at feature level 18.

**Test.** `PagingInAnUpgradeTest.aFirstPageThatHasLostAListingIsNotFilled`.

**Cost.** In an older one, that page is a 409.
