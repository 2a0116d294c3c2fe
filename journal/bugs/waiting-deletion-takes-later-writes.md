# A deletion that waits takes the writes that are acknowledged meanwhile

Status: open
Kind: lost data

**Found by** reading the [order of arrival](../order-of-arrival.md).

**How it shows.** `DELETE /jobs` reaches a router that cannot reach the coordinators. The client gives up behind a proxy that hides the close, and writes through another router. The writes are acknowledged, the link returns, and the index is deleted with them.

**Cause.** The coordinators order changes by their dates, and the groups order writes, but neither knows the other's. The requests did arrive in order, so this is not the first assumption of the guarantees.
A reindex has no date either, since it overwrites by design for hours.

**A fix, not built.** Delete in two phases.

1. The router asks every group to *seal* the index, with the request's date and a lease of a few seconds. A leader that has logged a write to it from a later request, while the deletion has waited for over 0.5 s, refuses. Otherwise it logs the seal, and holds new writes.
2. If all sealed, the router proposes the deletion, which the coordinators take only within the lease. The held writes then meet a missing index, as later writes should. If any refused, the seals are lifted and the deletion gets a 429.

Only a deletion that has waited gives way, which lets an index be deleted under a feed. The hard parts are a lease that spans a leader's change and the coordinators' clock, and a group that is down, in which case a deletion must still work.

**Test.** `LateChangesTest.aDeletionThatWaitsTakesNoLaterWrite`.
