# The test of a drill waited for a green that lasts a few seconds

Status: fixed
Kind: other

**Found by** running `CopiedClusterIT` on busy cores.

**How it showed.** After the original's disks were put back, `up` failed: "not green after 180 s".

**Cause.** The drill has shipped writes, so the original [turns red](old-disks-go-green-beside-the-log.md) once it has read the log, as it should. The test passed only if it was green before that.

**Fix.** The test starts the nodes, and waits for health to name the lacking writes. It did not check that before.

**Test.** That one. The system is unchanged.
