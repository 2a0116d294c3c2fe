# One id that is written hundreds of times a second times out

Status: open
Kind: other

**Found by** a tester of the fixes to the write path.

**How it shows.** At about 400 writes a second to one id, 194 were answered within the clients' timeout and 3,132 were not. d0e3946 answered them all. Nothing is lost or reordered.

**Cause.** The fix for [writes that outlive their clients](write-outlives-its-client.md) lets a router have one write to an id under way, so each waits for a whole commit. That bug was worse, so the fix stays.

**Fixes left to try.** The writes that wait for one id could go as one part, in order, each under its own permit. That was not tried.

**Test.** `GivenUpWritesTest.aRoutersWritesToOneIdShareTheirSyncs`, marked as a known bug.
