# The last seconds' writes are lost unnoticed if all their disks are put back and their routers restart

Status: open
Kind: lost data

**Found by** a review of deleted tests.

**How it showed.** In the simulator, a write is acknowledged, and at once every server loses power and every router restarts. The servers return on older disks. The groups go on without the write, and none waits for an operator.

**Cause.** The coordinators keep their disks, but [learn of a commit](../noticing-rollbacks.md) only some seconds later. Routers are the witnesses until then, and remember only while they run.

**Why it is open.** Compare that run with one in which the write was never sent. When it is acknowledged, only the group's disks and the router's memory differ, and the fault erases both.
Every node then starts from the same bytes, and the run with no write must go on. So the write has to leave a trace on a further disk before it is acknowledged, which takes a round trip and a sync for each write.
That would only report the loss, since the write's bytes are gone. These costs are worked out, and were not measured:

| The trace is | Each write then | And |
|---|---|---|
| In the coordinators' log | Waits for their next entry, which come 20 to 100 ms apart, and for a Raft round with its sync | All writes stop for each election, and while most coordinators are down. At 2,000 servers one leader hears from 8,000 groups. |
| On its router's disk | Waits for a second sync, after the group's | Routers need lasting disks. One that is replaced, as any pod is, still forgets. |
| On a server outside its group | Waits for one more sync, and for a fourth server | It goes back with the others, since all the servers are put back here. |
| Sent just after the acknowledgement | Is no slower | The gap is shorter, and the test's fault still falls in it. |

A shipped log [is a witness](old-disks-go-green-beside-the-log.md) once it has the write.

**Test.** `RollbackTest.writesAreMissedThoughTheirRoutersHaveRestartedToo`, which is expected to fail.
