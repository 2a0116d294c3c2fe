# A sorted scroll dropped or doubled edited listings

Status: fixed
Kind: wrong answer

**Found by** a trial of a large board's needs.

**How it showed.** A newest-first feed gave 4,566 of 4,666 listings, since 100 were renewed after its first page.

**Cause.** A scroll was `search_after` on current sort values, so an edit could carry a listing past the cursor, either way.

**Fix.** A scroll searches a [pinned view](../pinned-views.md), from feature level 17.

**Test.** `ScrollsUnderWritesIT.editsOfSortValuesMoveNoListing`, `PinnedViewsTest` and `ScrollSimulationTest`.

**Cost.** Scrolls now hold disk, and expire.
