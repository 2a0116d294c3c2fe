# A write was applied after its client had hung up and deleted the listing

Status: fixed
Kind: lost data

**Found by** testers of the manual's caveats and of the clients.

**How it showed.** A client timed out, closed its connection, and deleted the listing with a 200. The first write then brought it back. It took a stall of
the servers (timed-out-write-outlives-delete), a paused router (frozen-router-revives-deleted), or only a bulk that waited for balance (hung-up-bulk-no-fault).

**Cause.** A closed connection stopped only reads. A router retried each part at its own pace, so it could send a delete before an older edit. After a
pause it ran the requests in its sockets without looking at the close behind them.

**Fix.** Three things.

- Every write carries a `Permit`, which is asked before each attempt and each change to the indexes. A request's ends when its connection closes. After a stall of its
  I/O thread it is in doubt, and writes wait, until that thread has been over its sockets again (`IoStallWatch`).
- `Turns` holds a write back while an earlier one to its id is open in the same router.
- An attempt that has left can be admitted for 2 s, and may wait that long at the leader. The leader declines one that a delete of its id has overtaken (`RecentDeletes`), and the
  router sends it again only if the permit holds.

**Test.** `GivenUpWritesTest`, `IoStallWatchTest` and `TwoRoutersIT.aFrozenRouterDropsTheRequestsWhoseClientsHungUp`.

**Cost.** One router's writes to one id go [one commit at a time](hot-id-collapses.md), and a bulk's writes to a group wait together. One that has no turn in 20 s gets a 429. For 5 s after a
router stalls for over half a second, its writes start 0.2 s late. A write by query or reindex that is waited for stops when its client hangs up.

**What remains** is [a write that is delayed on its way](late-write-follows-a-newer-one.md). Refusing all requests after a stall was considered and dropped, since a long garbage collection would fail them.
