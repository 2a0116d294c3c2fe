# Edits crawl if their word can only just be levelled

Status: fixed
Kind: balance

**Found by** a tester of the fixes to balance.

**How it showed.** On five idle servers with 20,000 listings, one bulk added a word to 1,000 listings of one server. It took 47 to 53 s, and in one of three runs 167 edits got a 429. During a drain 332 did. With listings of all servers it took 1 s.

**Cause.** Not established. Those listings can reach four servers, so the best spread is 1.25x, just under the cap. Probably the moves that make room need a second hop, for which a listing waits 6 s.

**Fix.** See [the refusals that a later tester found](uneven-edits-are-refused.md).
