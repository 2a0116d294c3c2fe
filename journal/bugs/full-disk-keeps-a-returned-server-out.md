# A full disk kept a returned server out of the cluster

Status: fixed
Kind: crash or hang

**Found by** a tester of [returning servers](../returning-servers-keep-a-checkpoint.md).

**How it showed.** A lost holder returned on a full disk whose reserve was spent. In one run of three its checkpoint failed, and the groups were down until room was freed. No release has this bug.

**Cause.** The checkpoint drew only on the reserve for writes.

**Fix.** It borrows from both reserves, as opening the store does.

**Test.** `LeftoversTest.aCheckpointIsMadeOnAFullDiskWithTheReserveSpent`.

**Cost.** The checkpoint is compared only once there is room to open it.
