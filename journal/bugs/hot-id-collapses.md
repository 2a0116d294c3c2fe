# One id that is written hundreds of times a second times out

Status: fixed
Kind: other

**Found by** a tester of the fixes to the write path.

**How it showed.** At about 400 writes a second to one id, 194 were answered within the clients' timeout and 3,132 were not. d0e3946 answered them all. Nothing is lost or reordered.

**Cause.** The fix for [writes that outlive their clients](write-outlives-its-client.md) lets a router have one write to an id under way, so each waits for a whole commit. That bug was worse, so the fix stays.

**Fix.** The single writes that wait for one id go as one part, in order (`Convoys`). It is sent only while all their clients are there, and is formed again without one that leaves.
Sending each write as soon as the one before was logged was considered, but a new leader may lack that one.

**Cost.** If one client leaves while the part's last attempt is unanswered, and it stays so for 2 s, the others get a 500 too. Bulks, and writes through many routers, were [fixed later](../busy-ids.md).

**Test.** `ConvoysTest`. `theyShareTheirSyncsAndKeepTheirOrder` failed as a known bug before.
