# Listings with unique links ran servers out of heap

Status: fixed
Kind: crash or hang

**Found by** a tester of crashes.

**How it showed.** Two servers died after 200,000 to 400,000 listings with six unique links each, and often at restarts.

**Cause.** There were two. Facets kept every keyword that they met, for as long as its segment lived, and a server's rehearsal runs facets on any keyword field. And the counts for scoring packed all
of a server's terms before they chose the commonest, with an array for each segment's terms besides.

**Fix.** The notes of all fields share a sixteenth of the heap, and are forgotten when that is full. The rehearsal leaves out facets on fields of over 10,000 values. `Sieve` drops rare terms as it goes,
with the same result as choosing at the end, and the limit on terms is also one on their bytes, which more than 16 indexes share. The segments' counts are outside the heap while they are merged.

**Tests.** `SmallHeapTest.facetsMeetMoreKeywordsThanTheHeapHolds` and `TermCountsTest.moreTermsThanTheHeapHoldsAreCounted`. Both run out of heap without the fix.

**Cost.** A facet takes a lock the first time that it meets a keyword. Facets on more keywords than fit look them up again. An index whose commonest terms average over 32 bytes has counts for fewer than 100,000. With 64 indexes, that is 8 bytes.
