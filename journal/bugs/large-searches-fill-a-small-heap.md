# Four large searches ended every server with a small heap

Status: fixed
Kind: crash or hang

**Found by** `SearchLimitsIT`, and repeated by hand. It was in no release.

**How it showed.** With heaps of 256 MiB, four searches of hundreds of sloppy phrases each ended all three servers with `OutOfMemoryError`.

**Cause.** Two searches of up to 70 MB could run at once, whatever the heap. A server that idled at 50 MB held 174 MB after 0.3 s.
The limit was old. It probably began to matter when [a frame's searches were spread over threads](../oldest-frame-first.md), since the four had mostly run in turn.

**Fix.** Their number follows the heap: one for each 350 MB, and at least one.

**Test.** `SearchLimitsIT`, unchanged.
