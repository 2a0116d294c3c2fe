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

## Once the kernel was the index

A base keeps each listing's term numbers in order, and no positions. That made two kinds dear on real listings: a phrase with slop cost
34 ms of CPU against OpenSearch's 4.7, and a phrase prefix of three letters 15 against 8. In one thread, on a base of 15,000 listings:

| Step | Slop 2, µs | Prefix of 3 letters, µs |
|---|--:|--:|
| At first | 12,960 | 9,400 |
| Whole segments at once, and reading memory through `Unsafe` | 4,470 | 4,010 |
| Find a term's positions four units at a time, without decoding the text | 2,240 | |
| Judge each term against the prefix once | | 3,250 |

An exact phrase takes 46.

## Slop and prefixes

Slop still cost twice OpenSearch's CPU. These are ms for a search over all processes, Evenkeel's against OpenSearch's in the same run. The
machine's load changed between runs, so only the ratios compare, to within about 15%.

| Step | 15,000 listings | 120,000 |
|---|---|---|
| Slop, at first | 12.3 against 5.4 | |
| Look only around the rarest word, and ask Lucene where matches crowd each other (f50a0ef) | 6.3 against 5.5 | |
| Group those positions without Lucene, whose setup was a tenth of a server's time (1ef5f6b) | 5.4 against 6.0 | 13.1 against 10.3 |
| One test for most tokens near that word (c6726cd) | 3.1 against 2.9 | 18.4 against 18.6 |
| Phrase prefix of 3 letters, at first | 7.6 against 8.0 | |
| Only listings that have a completion (1ef5f6b) | 8.4 against 10.8 | 26 against 22 |
| Compare four units at a time (c6726cd) | 4.9 against 5.9 | 35 against 29 |
| `prefix`, through Lucene | | 7.4 against 5.7 |
| Join its terms' postings in the kernel | | 3.0 against 6.9 |
| `date_histogram` by `java.time` and a tree of buckets | 4.1 against 5.0 | |
| By arithmetic between changes of the clocks (a75e0c3) | 0.9 against 1.8 | 3.2 against 5.1 |

A window around a word cannot always give Lucene's frequency: when two words tie, the one that moves first depends on occurrences any
distance back. So `SlopCounter` says when it is unsure. Both steps of c6726cd took their methods off the top of the profile, but the
whole search did not measurably gain. Half of what slop has left is fetching and scanning text, which only positions in the postings would remove.

In `docs/search.md`, the small index's cells are from e7c2a4b, but for phrases and `date_histogram` (c6726cd). The large one's are from
1ef5f6b, but for slop and the prefixes, which have every step above.

## The table before that (7d0a92f)

CPU per search in ms, summed over all server-side processes with JIT compilation left out. Each figure is the
median of three alternating rounds. *Worst round* is Evenkeel's cost over OpenSearch's in its worst one.

| Search | 2,000 listings | OpenSearch | Worst round | 120,000 listings | OpenSearch | Worst round |
|---|--:|--:|--:|--:|--:|--:|
| match_all | 0.7 | 1.8 | 0.4x | 1.1 | 2.6 | 0.4x |
| match | 1.3 | 4.8 | 0.4x | 2.2 | 7.7 | 0.4x |
| match, minimum_should_match | 1.2 | 4.6 | 0.4x | 2.4 | 5.4 | 0.5x |
| multi_match | 1.7 | 4.2 | 0.4x | 1.9 | 7.4 | 0.3x |
| cross_fields | 1.4 | 4.7 | 0.4x | 2.4 | 4.5 | 0.6x |
| match_phrase | 1.6 | 3.7 | 0.7x | 5.1 | 5.4 | 1.0x |
| match_phrase, slop | 2.0 | 3.1 | 0.8x | 9.7 | 9.0 | 1.3x |
| match_phrase_prefix, 3 letters | 2.7 | 4.3 | 0.7x | 16.1 | 13.4 | 1.8x |
| match_phrase_prefix, 1 letter | 8.5 | 8.5 | 1.4x | 182.6 | 20.7 | 10.3x |
| match_bool_prefix | 2.9 | 6.9 | 0.5x | 4.1 | 9.1 | 0.6x |
| simple_query_string | 3.0 | 5.6 | 0.6x | 5.0 | 9.2 | 0.6x |
| query_string | 2.2 | 6.0 | 0.4x | 2.1 | 7.9 | 0.4x |
| prefix | 2.1 | 3.0 | 0.7x | 2.9 | 6.9 | 0.4x |
| wildcard | 2.8 | 3.8 | 0.7x | 5.7 | 7.9 | 1.0x |
| fuzzy, two words in two fields | 23.9 | 35.0 | 0.7x | 56.7 | 55.0 | 1.1x |
| term | 1.2 | 2.7 | 0.5x | 1.5 | 3.5 | 0.7x |
| terms | 1.9 | 3.6 | 0.6x | 1.3 | 3.6 | 0.4x |
| ids | 1.2 | 3.5 | 0.4x | 1.4 | 4.2 | 0.3x |
| exists | 1.0 | 2.9 | 0.3x | 1.4 | 3.0 | 0.7x |
| range | 1.6 | 3.4 | 0.6x | 2.2 | 3.1 | 0.8x |
| range, date maths | 1.4 | 3.6 | 0.4x | 0.9 | 2.1 | 0.8x |
| geo_distance | 1.4 | 5.6 | 0.3x | 1.3 | 4.2 | 0.3x |
| geo_bounding_box | 1.2 | 3.2 | 0.5x | 1.6 | 4.6 | 0.5x |
| bool | 1.6 | 4.6 | 0.5x | 2.9 | 7.0 | 0.5x |
| function_score | 2.6 | 5.1 | 0.7x | 11.2 | 12.3 | 1.0x |
| sort by date | 1.5 | 5.1 | 0.3x | 1.7 | 8.0 | 0.2x |
| sort by keyword | 2.7 | 5.2 | 0.5x | 7.7 | 8.3 | 0.9x |
| sort by distance | 1.8 | 5.6 | 0.4x | 3.3 | 8.8 | 0.6x |
| search_after | 1.5 | 5.2 | 0.3x | 1.6 | 6.8 | 0.3x |
| from 990 | 1.9 | 4.5 | 0.5x | 5.0 | 8.3 | 1.0x |
| size 100 | 3.1 | 9.3 | 0.3x | 6.3 | 14.9 | 0.5x |
| `_source` filter | 1.6 | 4.4 | 0.4x | 2.5 | 6.5 | 0.4x |
| highlight | 6.0 | 9.6 | 0.7x | 6.8 | 9.2 | 1.0x |
| post_filter | 1.9 | 5.5 | 0.3x | 3.2 | 7.9 | 0.4x |
| terms agg, few values | 1.0 | 3.7 | 0.3x | 1.5 | 5.7 | 0.3x |
| terms agg, many values | 0.9 | 4.1 | 0.4x | 1.8 | 14.0 | 0.2x |
| terms agg, on a number | 2.3 | 3.9 | 0.7x | 5.8 | 6.4 | 0.9x |
| terms agg, no query | 0.9 | 4.3 | 0.3x | 0.8 | 4.5 | 0.2x |
| terms agg with avg | 1.5 | 5.3 | 0.3x | 4.6 | 9.6 | 0.6x |
| range agg | 1.2 | 3.4 | 0.4x | 1.3 | 6.3 | 0.2x |
| date_range agg | 1.0 | 3.6 | 0.3x | 1.3 | 6.9 | 0.3x |
| filters agg | 1.2 | 3.8 | 0.4x | 1.3 | 6.6 | 0.2x |
| stats agg | 0.8 | 3.8 | 0.3x | 2.0 | 5.6 | 0.5x |

The commit is `7d0a92f`. Three servers and a router ran against three OpenSearch 3.5.0 nodes with a shard each, no
replicas, and the request cache and concurrent segment search off. They took turns on the same seven cores of a
32-core machine that other work kept overloaded, so compare only within a row. A round is 250 searches over four
connections, with words and values drawn from the listings, exact totals and no writes. `match_all`, `exists` and the
aggregation without a query repeat one search, which Evenkeel answers from a cache.

```sh
# Load both with: bin/evenkeel bench --url URL --listings N --seed S --load-only --shards 3 --replicas 0
cd clients/javascript && npm ci
node time-searches.js 8423 http://127.0.0.1:9200=EVENKEEL_DIR http://127.0.0.1:9700=OPENSEARCH_DIR
```

The two engines gave the same total for every search, apart from fuzzy and phrase-prefix ones, where Evenkeel's
was sometimes higher. These kinds are slower than in OpenSearch:

| Search | Why |
|---|---|
| `match_phrase_prefix` | It reads every completion, where OpenSearch reads 50. On the large index OpenSearch missed listings in 61% of the searches with three letters, and 86% of those with one. Wait for a third letter before searching. Without slop it is cached from its second use. |
| Fuzzy, and a phrase with slop | Both engines run them on Lucene, at about the same cost. Evenkeel scores every near term, and reads a large segment's postings with a system call, [to stay small](jvm-options.md). |
| Any, in time rather than CPU | A search passes through a router, and overlapping ones [leave in frames](../docs/fan-out.md). The median wait was longer in 6 of the 43 rows on the small index and 11 on the large one. Leaving out the rows above, it was by at most 0.8 ms, or 5 ms for a keyword sort and a terms aggregation on a number. The waits of those two are from before they became costly plans, which run on other threads. |

## Every feature beside OpenSearch

CPU per search in ms, **Evenkeel / OpenSearch**, on 15,000 and 120,000 listings whose texts are New York City's postings. It is summed over
all server-side processes, without JIT compilation, and is the median of three alternating rounds of 250 searches over four connections.

| Search | 15,000 | 120,000 | Search | 15,000 | 120,000 |
|---|--:|--:|---|--:|--:|
| match_all | 1.4 / 2.5 | 1.5 / 1.3 | from 990 | 3.5 / 4.9 | 3.7 / 3.8 |
| match | 1.8 / 4.0 | 2.0 / 3.2 | size 100 | 4.0 / 9.4 | 4.1 / 6.8 |
| match, minimum_should_match | 1.9 / 4.2 | 2.6 / 4.4 | `_source` filter | 2.1 / 3.4 | 1.5 / 3.2 |
| multi_match | 1.9 / 4.8 | 1.0 / 5.3 | highlight | 3.0 / 8.5 | 2.3 / 7.2 |
| cross_fields | 1.7 / 4.3 | 1.4 / 4.1 | post_filter | 1.7 / 3.6 | 1.2 / 4.0 |
| match_phrase | 1.3 / 2.4 | 2.8 / 9.4 | terms agg, few values | 0.6 / 2.6 | 0.3 / 2.0 |
| match_phrase, slop | 3.1 / 2.9 | 18.4 / 18.6 | terms agg, many values | 1.2 / 6.1 | 0.4 / 3.4 |
| match_phrase_prefix, 3 letters | 4.9 / 5.9 | 35.4 / 29.2 | terms agg, on a number | 1.5 / 3.4 | 1.4 / 3.9 |
| match_phrase_prefix, 1 letter | 5.0 / 6.4 | 39.9 / 32.5 | terms agg, no query | 0.7 / 3.3 | 0.5 / 1.5 |
| match_bool_prefix | 3.3 / 5.8 | 4.8 / 9.1 | terms agg with avg | 1.6 / 4.2 | 1.5 / 5.5 |
| simple_query_string | 2.5 / 6.5 | 3.5 / 10.9 | range agg | 1.0 / 2.8 | 0.4 / 3.5 |
| query_string | 1.9 / 4.9 | 1.5 / 5.8 | date_range agg | 0.8 / 3.2 | 0.6 / 3.1 |
| prefix | 2.8 / 3.5 | 3.0 / 6.9 | filters agg | 0.9 / 3.2 | 0.5 / 4.4 |
| wildcard | 3.1 / 3.9 | 6.5 / 5.2 | stats agg | 0.9 / 2.7 | 1.2 / 3.7 |
| fuzzy, two words in two fields | 17.6 / 31.4 | 21.8 / 23.6 | terms agg, missing and exclude | 2.0 / 5.9 | 0.9 / 6.3 |
| term | 1.1 / 2.4 | 1.0 / 1.3 | terms agg, min_doc_count 0 | 1.1 / 1.8 | 0.6 / 2.3 |
| terms | 1.4 / 3.2 | 0.8 / 1.8 | global agg | 1.4 / 3.8 | 0.6 / 2.6 |
| ids | 1.3 / 2.9 | 0.8 / 1.4 | histogram | 1.9 / 3.5 | 1.7 / 5.1 |
| exists | 1.5 / 2.0 | 1.0 / 1.0 | date_histogram | 0.9 / 1.8 | 3.1 / 5.1 |
| range | 1.6 / 2.9 | 1.1 / 1.4 | cardinality | 2.6 / 5.5 | 1.4 / 5.7 |
| range, date maths | 1.7 / 2.7 | 1.9 / 1.0 | top_hits | 4.0 / 10.1 | 3.9 / 11.2 |
| geo_distance | 1.4 / 4.8 | 0.7 / 2.9 | collapse | 3.8 / 5.3 | 2.6 / 4.8 |
| geo_bounding_box | 1.7 / 3.4 | 1.1 / 1.7 | collapse, inner_hits | 4.8 / 19.9 | 4.6 / 18.5 |
| bool | 1.4 / 4.1 | 1.4 / 2.5 | min_score | 1.3 / 3.6 | 1.4 / 3.2 |
| function_score | 3.5 / 5.5 | 8.2 / 7.8 | field_value_factor | 3.0 / 4.5 | 9.4 / 8.2 |
| sort by date | 1.8 / 5.0 | 0.6 / 3.5 | `_name` | 3.2 / 4.5 | 2.8 / 3.5 |
| sort by keyword | 2.5 / 4.8 | 3.7 / 3.2 | case_insensitive | 2.3 / 2.8 | 2.6 / 1.8 |
| sort by distance | 2.3 / 4.2 | 2.3 / 3.8 | sort by two distances | 3.4 / 6.3 | 3.5 / 13.0 |
| search_after | 1.5 / 3.6 | 0.9 / 3.2 |  |  |  |

Three servers and a router ran against one OpenSearch 3.5.0 node with three shards, no replicas, and the request cache and concurrent
segment search off. The machine was overloaded and the cells come from [several runs](#slop-and-prefixes),
so compare only within a cell. At this low rate no searches share a frame, so about 1 ms of Evenkeel's figures is a fixed cost.

```sh
# Load both with: bin/evenkeel bench --url URL --listings 15000 --from FILE --load-only --shards 3 --replicas 0
cd clients/javascript && npm ci
node time-searches.js 977 http://127.0.0.1:9200=EVENKEEL_DIR http://127.0.0.1:9700=OPENSEARCH_DIR
```

The totals agreed, apart from `min_score`, where each of OpenSearch's shards scores on its own statistics, and phrase prefixes, where
OpenSearch missed listings in over a tenth of the searches with three letters and nearly all of those with one.

Some kinds cost more than in OpenSearch on the large index. Slop and phrase prefixes read the text of every listing that has the words,
because postings have no positions. `wildcard` and `case_insensitive` ask Lucene about each listing in turn. The others have not been profiled.

## Beside 0.1.0 too

The same method, with release 0.1.0 as a third engine, seeds 978 and 979, and all three on four cores. Each cell is CPU ms for
**today's / 0.1.0 / OpenSearch**. The small index ran at 17667b52. The large one ran at 91f399b, and the eight rows that were slowest again after the last two changes below.

| Search | 15,000 | 120,000 |
|---|--:|--:|
| match_all | 1.5 / 1.3 / 1.3 | 1.4 / 1.5 / 1.6 |
| match | 1.9 / 2.0 / 2.9 | 3.5 / 2.6 / 5.4 |
| match, minimum_should_match | 2.0 / 1.7 / 3.7 | 3.7 / 2.5 / 7.0 |
| multi_match | 1.7 / 2.0 / 4.1 | 1.6 / 1.9 / 8.9 |
| cross_fields | 1.9 / 2.2 / 3.6 | 2.6 / 2.1 / 6.1 |
| match_phrase | 2.2 / 4.4 / 4.8 | 4.1 / 10.8 / 16.3 |
| match_phrase, slop | 4.7 / 7.4 / 5.7 | 20.6 / 21.7 / 17.0 |
| match_phrase_prefix, 3 letters | 7.3 / 9.1 / 8.4 | 33.6 / 37.2 / 40.0 |
| match_phrase_prefix, 1 letter | 7.8 / 38.4 / 11.6 | 38.2 / 194.7 / 49.2 |
| match_bool_prefix | 2.3 / 2.5 / 4.2 | 5.0 / 4.0 / 10.5 |
| simple_query_string | 2.9 / 5.6 / 5.6 | 4.4 / 11.5 / 17.3 |
| query_string | 2.1 / 2.5 / 4.2 | 2.2 / 3.0 / 10.1 |
| prefix | 1.6 / 2.3 / 3.6 | 1.6 / 2.3 / 8.6 |
| wildcard | 2.6 / 3.6 / 3.7 | 2.3 / 4.7 / 8.1 |
| fuzzy, two words in two fields | 19.6 / 27.4 / 29.4 | 36.0 / 53.3 / 40.8 |
| term | 1.5 / 1.8 / 1.8 | 1.4 / 2.5 / 2.5 |
| terms | 1.6 / 2.5 / 3.0 | 1.2 / 2.1 / 3.9 |
| ids | 1.7 / 1.9 / 2.5 | 2.0 / 1.8 / 2.7 |
| exists | 1.3 / 1.1 / 1.6 | 1.5 / 2.0 / 1.5 |
| range | 1.4 / 1.9 / 1.9 | 1.2 / 2.4 / 2.4 |
| range, date maths | 1.3 / 1.4 / 2.2 | 1.3 / 1.7 / 1.7 |
| geo_distance | 1.4 / 1.6 / 3.7 | 1.2 / 1.4 / 4.9 |
| geo_bounding_box | 1.3 / 1.7 / 2.2 | 2.4 / 2.8 / 3.1 |
| bool | 1.5 / 1.6 / 3.0 | 2.3 / 2.5 / 4.6 |
| function_score | 2.3 / 6.6 / 4.3 | 6.1 / 20.7 / 13.4 |
| sort by date | 1.6 / 2.1 / 3.2 | 1.3 / 1.4 / 5.3 |
| sort by keyword | 1.9 / 4.2 / 4.0 | 2.0 / 7.9 / 4.2 |
| sort by distance | 2.6 / 2.0 / 2.5 | 3.6 / 2.5 / 7.4 |
| search_after | 1.2 / 1.1 / 2.9 | 1.8 / 1.8 / 5.2 |
| from 990 | 3.3 / 2.7 / 4.7 | 6.5 / 6.6 / 5.5 |
| size 100 | 4.5 / 4.0 / 10.9 | 7.5 / 7.2 / 13.5 |
| `_source` filter | 2.6 / 2.6 / 3.0 | 3.3 / 2.5 / 5.6 |
| highlight | 3.3 / 10.5 / 12.5 | 4.5 / 9.8 / 12.8 |
| post_filter | 1.5 / 1.6 / 3.1 | 2.6 / 3.0 / 6.5 |
| terms agg, few values | 0.7 / 1.3 / 1.9 | 0.9 / 1.4 / 3.7 |
| terms agg, many values | 1.2 / 1.6 / 3.5 | 1.0 / 1.7 / 6.0 |
| terms agg, on a number | 1.5 / 3.8 / 2.8 | 2.7 / 9.2 / 7.8 |
| terms agg, no query | 0.9 / 1.0 / 2.8 | 0.7 / 1.1 / 4.0 |
| terms agg with avg | 1.6 / 1.8 / 3.3 | 2.4 / 4.3 / 8.1 |
| range agg | 1.0 / 1.3 / 2.6 | 0.8 / 1.0 / 6.1 |
| date_range agg | 1.4 / 1.6 / 2.6 | 0.6 / 0.9 / 4.2 |
| filters agg | 1.4 / 1.5 / 3.0 | 0.5 / 0.5 / 7.1 |
| stats agg | 1.1 / 1.3 / 2.0 | 2.2 / 3.3 / 6.1 |
| terms agg, missing and exclude | 1.9 / - / 3.9 | 1.7 / - / 9.5 |
| terms agg, min_doc_count 0 | 1.1 / - / 1.4 | 0.6 / - / 3.0 |
| global agg | 1.0 / - / 1.9 | 0.5 / - / 3.2 |
| histogram | 1.4 / - / 2.1 | 3.1 / - / 7.3 |
| date_histogram | 1.9 / - / 2.9 | 5.1 / - / 7.3 |
| cardinality | 1.8 / - / 4.5 | 2.0 / - / 10.3 |
| top_hits | 3.6 / - / 10.6 | 6.6 / - / 19.6 |
| collapse | 3.8 / - / 4.5 | 4.2 / - / 7.5 |
| collapse, inner_hits | 5.2 / - / 19.7 | 7.4 / - / 27.9 |
| min_score | 2.1 / - / 3.5 | 2.5 / - / 6.0 |
| field_value_factor | 2.5 / - / 4.7 | 6.5 / - / 12.6 |
| `_name` | 3.8 / - / 3.6 | 4.2 / - / 6.5 |
| case_insensitive | 2.9 / - / 3.5 | 2.7 / - / 2.8 |
| sort by two distances | 4.5 / - / 6.7 | 5.3 / - / 18.7 |

Four changes led to this. Each figure is today's time over OpenSearch's on the large index, before and after.

| Change | Search | Before | After |
|---|---|---|---|
| When all scores tie, hits come from bitmaps of the first tie-breaks. Every match's tie-break used to be read. | Date maths; `match_all` | 1.9; 1.2 | 0.7; 0.9 |
| `function_score` has a ceiling, from the field's least and greatest values | Decay; `field_value_factor` | 1.1; 1.1 | 0.5; 0.5 |
| A keyword sort reads its column in batches, and a guess that held spares the second pass | Sort by keyword | 1.2 | 0.5 |
| Lucene only lists a pattern's terms, and the kernel joins their bitmaps | `wildcard` | 1.2 | 0.3 |

Letting Lucene's iterator and the candidates skip to each other was tried first for `wildcard`, and left it at 1.15. The time was in Lucene's
own union of the postings, one listing at a time.

What is still slower:

- **Than OpenSearch**, by 1.2x at most: slop, `from` 990 and `case_insensitive` on the large index, and `match_all`, a distance sort and `_name` on the small. Slop reads the text
  of every listing that has the words: 80% of it is the scan, and a third is waiting for memory. `case_insensitive` is two thirds building its automaton.
- **Than 0.1.0**, by 1.2x to 1.5x: a `match` of common words, with or without `minimum_should_match` or a prefix, and a distance sort. These 120,000 listings are made
  from 2,108 postings, so the peaks of all words are alike and rule out little. 0.1.0 had the words in its cache after the warm-up. Half of the ranking
  was counting, token by token, words that come over 74 times in a text. Counting with vectors took `minimum_should_match` from 1.6x to 1.5x of 0.1.0, which is within the noise.
- Median waits are up to twice OpenSearch's in the dearest rows, where one server searches on one thread.
