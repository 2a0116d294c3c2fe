# A deletion that waits takes the writes that are acknowledged meanwhile

Status: fixed
Kind: lost data

**Found by** reading the [order of arrival](../order-of-arrival.md).

**How it shows.** `DELETE /jobs` reaches a router that cannot reach the coordinators. The client gives up behind a proxy that hides the close, and writes through another router. The writes are acknowledged, the link returns, and the index is deleted with them.

**Cause.** The coordinators order changes by their dates, and the groups order writes, but neither knows the other's. The requests did arrive in order, so this is not the first assumption of the guarantees.
A [reindex](given-up-reindex-overwrites-later-writes.md) has the same flaw.

| Option | Verdict |
|---|---|
| The coordinators refuse a deletion that is older than 0.5 s | It only narrows the loss, since an entry that a leader has taken can commit much later. It also refuses every deletion that waits out an election. |
| A seal with a lease in every group's log | The lease must span a leader's change and the coordinators' clock. |
| A seal in the map, on which the deletion is conditional | Chosen. A late commit is harmless, so the time after which a seal is lifted matters only to the writes that wait. |

**Fix.** The router puts a seal in the map's registry. Leaders that have it hold writes to the index back, and say whether a later request has written to it. The coordinators take the deletion only while that seal stands.
[The manual](../../docs/indexes.md#deleting-an-index) has the times.

**What is left.** A deletion takes [the writes of its first 10 ms](deletion-takes-a-simultaneous-write.md). At first it also [went on without a silent group](deletion-passes-a-cut-off-group.md).
At feature level 16 there are no seals.

**Test.** `LateChangesTest.aDeletionThatWaitsTakesNoLaterWrite`, and the six that follow it.
