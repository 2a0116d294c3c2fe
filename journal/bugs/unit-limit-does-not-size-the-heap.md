# Under a unit's memory limit, a server's heap could grow past the whole limit

Status: fixed
Kind: other promise

**Found by** a review of the design.

**How it showed.** With 4 GiB on the server's own control group and 32 cores, the heap's limit was 4,736 MiB.

**Cause.** `bin/evenkeel` had a reader of its own, which saw only the top group. It also took its cores from `nproc`, which ignores a quota, and knew nothing of `evenkeel.memoryMiB`.

**Fix.** The script asks `ServerSize`, which uses the server's `SpareMemory` and its count of cores. Under 2.25 GiB the heap gets a third of the limit, or it would leave the index nothing.

**Test.** `SpareMemoryTest.theMostIsTheTightestLimitOfAnyKind` and `ServerSizeTest`.

**Cost.** A server's start runs a small JVM first, for about 0.2 s of CPU.
