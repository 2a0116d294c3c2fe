# A Java without `Unsafe` or the Vector API passed for a damaged index

Status: fixed
Kind: crash or hang

**Found by** running with `--sun-misc-unsafe-memory-access=deny`, which Java plans to make the default.

**How it showed.** Each read of the index threw an `InternalError`, which callers take for a damaged file.

**Fix.** Servers and routers run `JavaProbe` first, and exit with a sentence that names what is lacking. Java links a method only at its first use, so the probe looks up each member of the Vector API that the kernel's classes name.
Refusing every Java after 25 was the other option, but it would also refuse those that work.

**Test.** `JavaProbeTest`.
