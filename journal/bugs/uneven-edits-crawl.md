# Edits crawl if their word can only just be levelled

Status: not a bug
Kind: balance

**Found by** a tester of the fixes to balance.

**How it showed.** On five idle servers with 20,000 listings, one bulk added a word to 1,000 listings of one server. It took 47 to 53 s, and in one of three runs 167 edits got a 429. During a drain 332 did. With listings of all servers it took 1 s.

**Cause.** Not established. Those listings can reach four servers, so the best spread is 1.25x, just under the cap. Probably the moves that make room need a second hop, for which a listing waits 6 s.

**Why it stays.** No promise is broken: a write waits for room, and [gets a 429 after 10 s](../../docs/guarantees.md) without it. No fix was tried. The manual lists it among [placement's limits](../../docs/placement.md#limits).
