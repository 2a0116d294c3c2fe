# Collapsing, and hits inside aggregations

## The problem

Job boards show one result for each employer, with `collapse` or `top_hits`. Both must keep the promises: a hit is read from the
record store before it is shown. Neither may cost an ordinary search anything.

## Where to collapse

Each server keeps its best hit for each of its first groups. The trouble is the merge, because a large employer has a hit on every server.

| Option | Verdict |
|---|---|
| Merge as usual, and let the router drop repeats | Right, but not built. A page of 10 needs up to 10 hits from each of 2,000 servers to reach the router. |
| Put the group in the packed hit, and drop repeats in `HitQueue` | Not built. It adds a field and a branch to the merge of every search. |
| Make the collapsed hits a hidden aggregation, merged as objects | Chosen. `top_hits` needed the same thing, so collapsing is one flag on it. |

The price is that a server matches the query twice, once to count and once to rank.

`IndexBenchmark` on 200,000 listings, with the full mix and a busy machine, in microseconds of one thread:

| Search | Mean | Median |
|---|--:|--:|
| As it is, with 3 hits asked of the server | 109 | 43 |
| As it is, with 10 | 118 | 48 |
| Collapsed by employer, with 10 | 167 | 62 |
| Collapsed by job type, which has fewer values than the page has room for | 328 | 58 |

The last row is the weak case. The page never fills, so no score is too low to matter and every match is scored.

## A hit that has changed

An ordinary hit that was edited is checked again on the router, and gives way to the next if it must. That cannot work here: the next
hit of the same group was never sent, and the router does not know a bucket's condition. So the search is made again, for up to 3 s,
and only then is the hit dropped and its server named. An index takes a write before it is acknowledged, so this needs a write to land
between the search and the read.

## Counting employers

`cardinality` sends the smallest 8,192 hashes of the values. That is exact for the sets that boards have, merges in any order, and
takes a few lines. HyperLogLog would be smaller past that size, but OpenSearch too keeps exact hashes up to its threshold, so it
would have been a second mechanism.

## The bucket limit

The limit was checked against what a request might need, which refused three nested facets on an index of one listing. Now each server
counts the buckets that it writes. The router writes the aggregations once to nowhere, if their plans could pass the limit, so that a
refusal never comes half way through a response. The same pass finds the `top_hits` that will be shown.

## The best score under a sort

With `track_scores`, `max_score` is the best of all matches, which a sort can keep off the page. It was first found by a second search, and
was null in sorted `top_hits` and `inner_hits`. Now a list of hits carries its bucket's best score, and a sorted page gets it from a hidden
`top_hits` of one (22e579b). The server ranks the matches a second time, by score. Tracking a maximum in the first ranking would mean scoring
every match, where either ranking alone skips most.
