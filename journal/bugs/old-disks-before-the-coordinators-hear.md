# The last seconds' writes are lost unnoticed if all their disks are put back and their routers restart

Status: open
Kind: lost data

**Found by** a review of deleted tests.

**How it showed.** In the simulator, a write is acknowledged, and at once every server loses power and every router restarts. The servers return on older disks. The groups go on without the write, and none waits for an operator.

**Cause.** The coordinators keep their disks, but [learn of a commit](../noticing-rollbacks.md) only some seconds later. Routers are the witnesses until then, and remember only while they run.

**Why it is open.** The only fix is to store each commit on a further disk before it is acknowledged. At the coordinators that adds their round trip and fsync to every write, and stops all writes while they are down. It would only report the loss, since the write's bytes are gone.
A shipped log [is a witness](old-disks-go-green-beside-the-log.md) once it has the write.

**Test.** `RollbackTest.writesAreMissedThoughTheirRoutersHaveRestartedToo`, which is expected to fail.
