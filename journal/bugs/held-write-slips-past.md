# Behind a proxy, a write that was given up still undid a later one

Status: fixed
Kind: lost data

**Found by** a tester of the fix for [short cuts](short-cut-revives-deleted.md), with HAProxy's defaults, which hide a client's close.

**How it showed.** In three ways, each every time.

- Requests lay in a frozen router's sockets for 2 s, and brought back 60 of 60 listings that were deleted meanwhile.
- A held-up bulk had an update with `retry_on_conflict` and then a plain write of one id. The second replaced a later write.
- A held-up write followed a later update that was answered with `noop`.

**Cause.** A request was dated from when the router read it. A version took the date of its request even if it replaced a later one. A noop makes no version, and so left no date.

**Fix.** The kernel says when a connection's last bytes came, and a write is dated from then if that is earlier. A version that replaces a later one keeps that one's date.
At first the later of the two was picked by their bounds, and 8 of 30 were still undone.
Members note the ids that a request settles.

**Considered and dropped.** Dating everything that is read after a stall from the stall's start would refuse fresh writes for seconds. Ending the permits of such requests would fail them at every long collection.

**Cost.** One more system call for each write, and up to 1 MB of heap for each group.

A request that did not fit its socket [still looked new](large-bulk-at-frozen-router-looks-new.md).

**Test.** `TwoRoutersIT.norDoesOneThatWaitedInAFrozenRoutersSocket`, and `HeldUpWritesTest`'s `aWriteThatNeedNotGiveWayOpensNoDoorForTheNext` and `aDeleteDoesNotUndoALaterNoop`.
