# A scroll that began after a power cut lacked listings

Status: fixed
Kind: wrong answer

**Found by** a tester of the core.

**How it showed.** Three servers lost power, and a scroll began while they restarted. Every page was a 200, and acknowledged listings were on none.

**Cause.** The [fix for scrolls under writes](../scrolls-under-writes.md) took any leased member to have applied every acknowledged write. The winner of a recovery has such writes in its log, and applies them only once a peer has joined. Its checkpoint was too early, so the scroll left those listings out as new.

**Fix.** A member gives a checkpoint only once it has applied all that it owes, which is the rule by which it answers searches. Gets and searches, the other users of a lease, already had such a check.

**Test.** `CheckpointsTest` failed without it.

**Cost.** A scroll that begins during a recovery gets a 503.
