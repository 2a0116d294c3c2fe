# A scroll under a feed sticks at the page that reaches its total

Status: open
Kind: other

**Found by** a tester of the fixes to searches.

**How it showed.** A scroll by `_doc` read 2,000 listings, 100 at a time, while 26,000 listings of 9 KB arrived. After 1,900 hits each try got a 400, "the response would be larger than 209715200 bytes", with 1,720 of the old listings unread. Release `2e4dda70` finishes the same scroll. Page with `search_after` instead.

**Cause.** From reading the code: `Scrolls.withTheRest` puts all that is left on one page, bounded by count and not by bytes. In `_doc` order new listings fall everywhere, so `ScrollEnd` saves little.

**Test.** None yet. It takes over 200 MB of listings to show.
