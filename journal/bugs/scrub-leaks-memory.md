# The scrub leaked a byte of memory for each byte that it read

Status: fixed
Kind: crash or hang

**Found by** asking why an idle server of 200,000 listings had 550 MB from `malloc`. Walking the allocator's chunks showed 389 of 1 MiB and 4 KiB, and then 418, and then 450.

**How it showed.** A server grew by 2 MiB a second, or 7 GB an hour, until its index no longer fitted. No release had it.

**Cause.** `DirectInput` read into a buffer on the heap. Java 25.0.3 then reads through a temporary buffer from a cache. If the cached one is not aligned for direct I/O, `Util.getTemporaryAlignedDirectBuffer` drops it without freeing it, and makes another.

**Fix.** It reads into an aligned buffer of its own, outside the heap.

**Test.** `DirectInputTest` reads 320 MiB in a process of its own. That grew by 398 MiB before the fix.
