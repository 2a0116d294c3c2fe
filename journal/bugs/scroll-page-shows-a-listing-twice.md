# One page of a scroll shows a listing twice

Status: fixed
Kind: wrong answer

**Found by** a tester of the fixes to scrolls and cursors.

**How it showed.** A listing was reopened during a scroll by date, and then got a later date. The last page had it twice. Release `2e4dda70` does not do this.

**Cause.** The listing was [deferred](../scrolls-under-writes.md), and its second edit moved it ahead of the cursor. `ScrollCursor` put both on the page.

**Fix.** A page collects its hits by id. A listing whose sort values change can still be on two pages, as the manual says.

**Test.** [Pinned views](../pinned-views.md) have since replaced the deferred ids, and their test went with them. `ScrollsUnderWritesIT.editsOfSortValuesMoveNoListing` holds the promise.

**Cost.** None.
