# An untouched match comes after a scroll's total

Status: fixed
Kind: wrong answer

**Found by** a tester of the fixes to scrolls and cursors.

**How it showed.** Three listings were edited into the page that reached the total. A client that cut at exactly the total lacked three untouched ones. Release `2e4dda70` does the same.

**Cause.** `ScrollCursor` passed a page whole if no untouched match followed it, whatever the order within it.

**Fix.** A page passes whole only if the total has room for its edited listings and for all untouched ones, its own too. Otherwise each hit is [shown or deferred](../scrolls-under-writes.md) in turn, and the page keeps that order.

**Test.** [Pinned views](../pinned-views.md) have since replaced the deferred ids, and their test went with them. `ScrollsUnderWritesIT.aListingIsShownOnlyIfItMatchedAtTheStartAndStillDoes` holds the promise.

**Cost.** That page takes a few more searches.
