# A rolling restart ends a scroll that has deferred listings

Status: fixed
Kind: other promise

**Found by** a tester of the fixes to scrolls and cursors.

**How it showed.** A scroll had [deferred](../scrolls-under-writes.md) over 4 KiB of ids. The servers and the router restarted one at a time, with a page between. A page near the end got a 404. Release `2e4dda70` finishes the scroll.

**Cause.** The keepers hold those ids in memory, and were told each part only once. The same went for the start of a scroll in a large cluster.

**Fix.** Each page tells the keepers again of all that the scroll has left with them. A scroll still gets the 404 if all three and the router restart between two pages.

**Test.** [Pinned views](../pinned-views.md) have since replaced the deferred ids, and their test went with them. `ScrollsUnderWritesIT.aScrollOutlivesTheDeathOfEveryNode` holds the promise.

**Cost.** A page takes time in proportion to the deferred ids, which go to the keepers again every 10 s.
