# A scroll under a feed sticks at the page that reaches its total

Status: fixed
Kind: other

**Found by** a tester of the fixes to searches.

**How it showed.** A scroll by `_doc` read 2,000 listings, 100 at a time, while 26,000 listings of 9 KB arrived. After 1,900 hits each try got a 400, "the response would be larger than 209715200 bytes", with 1,720 of the old listings unread. Release `2e4dda70` finishes the same scroll.

**Cause.** The first [fix for elasticdump](elasticdump-stops-early.md) put all that was left on the page that reached the total, new listings too.

**Fix.** That page is gone. A scroll [starts at a checkpoint](../scrolls-under-writes.md), leaves out later listings, and defers the edited ones that its total has no room for.

**Test.** `ScrollsUnderWritesIT`, which got pages of up to 154 hits for a size of 10.

**Cost.** See [the design](../scrolls-under-writes.md#cost).
