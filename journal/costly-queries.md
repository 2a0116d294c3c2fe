# The queries that cost more than in OpenSearch

## Phrase prefixes, a window at a time (5d32afb)

**Problem.** Evenkeel reads every completion of a prefix, so that a listing's match does not depend on what else its server
holds. The [second version](search-kernel.md#phrase-prefixes) kept all their positions in a segment at once, and an
`int` for each document. A hundred prefixes in one search, or a few on a large segment, could fill a server's heap.

| Option | |
|---|---|
| 50 completions, as in OpenSearch | Bounded and quick, but totals are wrong: OpenSearch missed listings in 61% of our three-letter searches. |
| A limit on prefixes alone | Does not bound one prefix on a large segment. |
| **Windows of 2,048 candidate documents, and at most 32 prefixes a search** | A few megabytes each. Every window looks each term up again. |

It was chosen for safety and not timed then.

## Retiming every kind (07d9704)

`time-searches.js` ran 43 kinds of search on 120,000 listings. Five cost clearly more CPU than in OpenSearch. The machine's
speed varied twofold between rounds, so these are ratios to OpenSearch's medians in the same run.

| Search | Before | After | What changed |
|---|---|---|---|
| Phrase prefix, 3 letters | 1.8x | 1.2x | A window holds about 64,000 positions, so most segments need one. It shrinks if its documents have far more than usual. A document's place is a count of bits, not a binary search. |
| Phrase prefix, 1 letter | 12x | 8.8x | The same. The rest is reading the positions of thousands of terms. |
| Fuzzy | 1.6x | 1.0x | Each near term was looked up again in every segment. Where it was found is now kept. |
| Bounding box | 1.4x | 0.3x | A first use went to Lucene. The kernel now reads the points. |
| Phrase with slop | 1.2x | 1.1x | Nothing. |

The *after* run had two more rounds of warm-up, which may account for part of each gain.

The waits showed two things that CPU did not. Keyword sorts and facets on numbers run on Lucene but travelled with the cheap
plans, and held them up. And any sort with `_id` in it fell to Lucene, though the docs advise just that for paging. The kernel now
takes `_id` as a later key (1dbf52d).
