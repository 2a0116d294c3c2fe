# With a full registry, a cluster on old disks stayed green

Status: fixed
Kind: lost data

**Found by** a tester, on real processes.

**How it showed.** Templates had filled their 262,144 characters. Every node was then put back from a disk that lacked shipped writes. A router logged that, but health did not turn red, and a write got a 201. With room left, it turned red.

**Cause.** [The note that stops writes](old-disks-go-green-beside-the-log.md) is an entry in the map's registry, and shared the templates' room. The coordinators refused it. `Branching.submit` took every refusal to mean that another router had come first, and began the new branch, after which nothing tells of the loss. The entry that `accept-rollback` writes could be refused in the same way.

**Fix.** From feature level 18, the two entries of `Rollbacks` take none of that room. A refusal other than a conflict now fails the attempt, so no branch begins without its note.

**Test.** `DisksBehindTheLogTest.aFullRegistryStopsNeitherTheWaitNorItsEnd`.

**Cost.** At level 17 the coordinators must count as 0.3.0 does. There a full registry stops the log, and writes go on until the upgrade is finished or a template is deleted. No test covers that level.
