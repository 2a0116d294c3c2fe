# After accept-rollback, an open scroll waited, and then went on in the new history

Status: fixed
Kind: other promise

**Found by** a tester, on real processes.

**How it showed.** All servers were put back from disks older than a scroll's start. Its next page got a 503 for as long as nobody wrote, and then paged through the new history.

**Cause.** A view's start is a sequence number in each group. A shortfall passes for lag, and a group that has gone back uses the numbers again.

**Fix.** `accept-rollback`, and `declare-lost` of a group's last holder, note their time in the map's registry. A scroll's or point in time's id has that note as it was at the start, and a later one is a 404.

**Not chosen.**

- Each group's epoch in the start. An epoch rises at every change of leader, so it does not say that writes were lost.
- End the view when a copy's whole log is short of the start. New writes soon hide that.

**Test.** `PinnedViewsTest.aScrollEndsOnceAnOperatorAcceptsDisksFromBeforeItsStart`.

**Cost.** Every open scroll ends, also one from before the lost writes. `declare-lost` does not wait for its note, which is lost if the coordinators hold back changes for over 8 s.
