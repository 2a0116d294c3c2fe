# Nested objects

A listing with several places needs each place's fields matched together: Portland in Oregon, and not Portland in Maine beside
Salem in Oregon. The kernel's bitmaps, counts and shares all rest on one slot being one listing.

| Design | Why or why not |
|---|---|
| Lucene's blocks: objects take slots just before their listing's | Every count, live set and facet would need a mask of parents, in every index. A listing's far places would also swell the ball of its word, which is what makes a radius cheap. |
| A packed row of objects for each listing, checked after a flattened filter | Each kind of query, score and facet would be written a second time, for rows. `must_not` has no flattened filter, so it would read every row. |
| The objects of each path are a segment of their own, with a column of parents (chosen) | Every clause, sort, facet and writer runs on them unchanged, and they get their own order along the Hilbert curve. An object costs at least 44 bytes besides its fields. |

Only the last was built. An index without nested fields has an empty map in each segment, which no search reads. Objects are never
deleted: one counts while its parent's slot is live, and a fold leaves out the rest.

`inner_hits` run on the router, over a delta of the hit's own objects. So no answer from a server grows, and they always agree with the
source that is shown. `top_hits` of objects would need each object's place in the answer and its listing's score in the object's
segment, and is refused.

## The join

A clause either follows few candidates down to their objects, or runs over all objects and looks up the parents of those that match. The
constants that choose between those are estimates, and were not tuned.

The first version (ba4669b) scored every matching object as it matched. With common words that was no better than OpenSearch. Now a
clause keeps nothing: it asks the query again for the objects of the few listings that could be hits. The profile then showed that
narrowing by score spent most of its time following candidates down, though the score rules out most objects unread.

| "Scored words", CPU ms a search | Evenkeel | OpenSearch in the same run |
|---|--:|--:|
| Score every object | 8.3 | 8.5 |
| Score late (e204ac7), with a quicker loop for parents | 6.8 | 9.8 |
| And narrow over all objects at once | 5.6 | 9.6 |

## Beside OpenSearch

`clients/javascript/time-nested.js`: 300,000 listings with about 630,000 places. Three servers and a router ran against one OpenSearch
3.5.0 node with three shards. CPU is summed over all server-side processes, and is the median of three rounds of 250 searches. No total differed.

| Search | CPU ms | OpenSearch | Median wait ms | OpenSearch |
|---|--:|--:|--:|--:|
| Words, and a place within a radius that pays enough | 2.8 | 10.5 | 7.3 | 12.7 |
| Words, and a place in a state that pays enough | 3.4 | 8.6 | 10.0 | 10.8 |
| Scored words in places | 5.6 | 9.6 | 18.3 | 18.6 |
| A radius with `inner_hits` | 3.8 | 12.6 | 8.0 | 11.2 |
| Sorted by the nearest place | 4.8 | 20.5 | 12.2 | 10.5 |
| Sorted by the best pay | 4.2 | 12.0 | 9.9 | 7.7 |
| Listings by city, with `reverse_nested` | 4.3 | 13.2 | 8.8 | 8.6 |

The machine had 32 cores and a load of 75 to 100, so the waits are mostly waits for a core. Sorts and facets of objects run on the costly
lane, whose threads have a low priority, which probably explains why their waits are no shorter. A sort measures the whole first run of
its matches before it can rule any out, and that is most of its time in the kernel.

## Answers

`NestedAnswersTest` and `NestedIT` hold 105 searches to OpenSearch's recorded answers. One guess was wrong: the `inner_hits` of an inner
nested query are dropped, and not lifted to the listing, when the outer query has none.
