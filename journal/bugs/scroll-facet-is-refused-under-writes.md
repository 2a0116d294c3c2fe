# A scroll's small facet was refused under writes

Status: fixed
Kind: other promise

**Found by** a tester of the fixes. A scroll asked for the three tags with the newest listings, each with a histogram. While listings were edited, it got a 503.

**Cause.** A scroll found the keys of [such a facet](small-facet-refused.md) by running again as a whole, with no held view, so each of 20 tries found others.

**Fix.** It finds them in a preliminary search, as a plain search does. That is narrowed to the scroll's own listings, or a newer listing would give it a key that the scroll does not show.

**Test.** `SmallFacetsTest.aScrollHasItWhileWritesKeepChangingTheTopKeys`.

**Cost.** None.

**It came back** with pinned views, whose pages did not narrow their preliminary searches. The test passed only if one of its 20 tries found no newer listing on top, and failed when hedges changed its timing. Scrolls and points in time now narrow them, and the first try succeeds.
