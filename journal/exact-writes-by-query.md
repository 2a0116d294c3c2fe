# What a write by query may rest on

Five deletes took listings that did not match. So the parsers were read for whatever is approximate, stale or ignored. A parser knows what its matches are for (`Circumstances.Purpose`),
and calls `refuseInWrite`. An alias's filter goes through the same parser, and every index's query is checked before the first write. Unknown options were already a 400.

The verdicts come from reading, but for the changes, most of which `ExactWritesByQueryIT` tests. The grammars of `query_string`, `simple_query_string` and `multi_match` were only searched for ignored options.

| Query | Finding | In a write |
|---|---|---|
| `term`, `terms`, `ids`, `prefix`, `wildcard`, `match_all`, `match_none`, `rank_feature` | No statistics decide | Exact |
| `match` and its kin, `multi_match`, the query strings | Statistics only score | Exact |
| `bool`, `dis_max`, `constant_score`, `boosting`, `nested`, `wrapper` | A null clause was already refused | Exact |
| `range` | `now` is fixed at the start. `include_lower` beside `gt` was ignored | A contradiction is refused |
| `exists` | Missed completions without terms | Now exact |
| Fuzzy words | Over 100 characters, `fuzziness` was ignored | Refused |
| `max_expansions` under 50 | Terms come from the live index, and stay fixed | Exact |
| `max_expansions` from 50 | Not applied: every term that fits matches, as the manual promises | Kept. A delete takes what `_count` counted, and clients send 50 unasked |
| `geo_bounding_box` | Geohash corners were wrong | Now exact |
| `geo_distance`, `geo_polygon` | Points are stored to a centimetre. `plane` measures the arc | Exact on the stored point |
| `min_score` on the scores of words | Rested on old and blurred statistics | Refused |
| `min_score` on constants, fields or `random_score` | Depends on the listing and the request alone | Exact |
| `more_like_this` | Rested on those statistics | Refused |
| `knn` with `k`, `hybrid` | Depend on other listings | Already refused |
| `knn` with `max_distance` | Went by a rounded score | Now exact |
| `knn` with `min_score` | A tiny boost changed the matches | Now by the score without boost |

| Parameter | Verdict |
|---|---|
| `max_docs`, `conflicts`, `requests_per_second`, `refresh`, `wait_for_completion`, `df`, `default_operator`, `lenient`, the options for index names, a reindex's `_source` and `dest` | Heeded |
| `size`, `scroll_size` | A page's size. 0 is now refused |
| `q` beside `query` | The body's was ignored. Now refused |
| A `source.index` entry that is no string | Was dropped. Now refused |
| `scroll`, `slices`, `timeout`, `search_timeout`, `search_type`, `request_cache`, `stats`, `wait_for_active_shards`, a delete's `_source` | Cannot change which listings match |
| `script`, `slice`, `sort`, `routing`, `preference`, `terminate_after`, a `pipeline` | Already refused |

Left as documented: excluding a filtered alias, as in `*,-board`, removes that name, and not its listings from the index's other filtered aliases.
