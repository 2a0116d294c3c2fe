# Job boards' features, and preliminary searches

Two public job boards, Norway's and British Columbia's, could not create their indexes here, and many of their searches were refused. Their definitions and requests, and those of Spring Data, Hibernate Search and
elasticdump, gave the list of what to add. Each feature is held to answers recorded from OpenSearch 3.5, in `query/boards/`, except `hybrid` and `random_score`. [Vectors](vectors.md) have their own entry.

## Preliminary searches

OpenSearch applies `knn`'s `k`, `rescore`'s window and a hybrid's depth to each shard. Here listings move between servers to keep words level, and a cover searches several servers' listings as one.

| Option | Verdict |
|---|---|
| Apply them on each server | One fan-out. But totals, facets and pages would change with every move or cover, and `k: 10` would match 20,000 listings on 2,000 servers. |
| Cut and reorder the hits on the router | One fan-out, but facets, sorts, `collapse` and enclosing queries would each need code of their own. |
| Find the whole index's best first, and plan again with their ids | Chosen. It costs a second fan-out, of a few ids. |

The parser asks `Preliminaries` for a plan's result, and gets nothing until that has run. So one loop in `Searcher` also serves `more_like_this` by id and the completion suggester, and a bad request is refused before anything runs.
A write by query cannot use them: after deleting the nearest ten, its next page would find the next ten.

## Smaller decisions

| Feature | Chosen | Instead of |
|---|---|---|
| `explain` | The router indexes the one listing and runs each part of the query on it. A frequency is worked back from the score at a weight of 1. | Explanations in each of the kernel's clauses, or a second scorer that could drift from the first |
| `max_expansions` under 50 | The nearest terms of the whole index, from a preliminary search | Each server's own nearest depend on placement. The published statistics [lack rare and new words](bugs/expansions-came-from-statistics.md). |
| `completion` | Each input is a nested object, with a keyword that sorts by weight. A facet finds the first. | A weighted automaton, which a delta cannot append to. It would be several times quicker. |
| `percentiles` | Exact counts of values, dropping low bits past 8,192 of them | A t-digest, whose result depends on the order in which servers' parts are merged |
| `terms` by a metric | Servers send every bucket, up to 10,000 | Each server's best by the metric, which can give wrong averages |
| `synonyms_path` | The lines go into the definition | A file on every node, where two copies could differ and a rebuild would read a later one |

## Wrong guesses

- `more_like_this` was thought to look for a bare text in its first field. Lucene analyses it for that field, and then looks for each term in the field where that is commonest.
- `suggest_mode: always` was thought to lift `max_term_freq`. It does not.
- Templates under `/_template` were thought to merge a field's options. They replace the field whole, as the newer ones do.
- One difference was OpenSearch's: Hibernate Search's scroll by a `scaled_float` gave 11 of 12 listings there, and all 12 here. That test now scrolls by date.

## Beside OpenSearch

`LISTINGS=40000 WARM_UP_ROUNDS=2 node time-boards.js` gave these, as the median of three rounds of 250 searches. Evenkeel had three servers, a router and three coordinators, and OpenSearch one node with three shards. They took turns on
three cores of an overloaded machine. Warm-up was short and the rate low, so fixed costs dominate, and rounds differ by up to two times.

| Search | Evenkeel, ms of CPU in all nodes | OpenSearch |
|---|---|---|
| plain page | 1.4 | 2.4 |
| fields | 2.7 | 2.3 |
| explain | 4.2 | 3.9 |
| max_expansions | 2.3 | 2.4 |
| quote_field_suffix | 1.4 | 1.3 |
| knn in a radius | 2.7 | 5.1 |
| knn everywhere | 5.8 | 6.1 |
| hybrid | 4.8 |  |
| rescore | 3.1 | 2.9 |
| more_like_this | 3.1 | 8.7 |
| random_score | 1.5 | 2.8 |
| boosting | 1.6 | 4.5 |
| rank_feature | 1.6 | 2.4 |
| completion | 4.9 | 1.1 |
| term suggester | 2.0 | 3.9 |
| percentiles | 1.5 | 2.2 |
| value_count | 0.9 | 1.8 |
| composite | 2.6 | 3.0 |
| terms by a metric | 2.9 | 3.5 |
| geotile_grid | 2.8 | 2.6 |
| geo_distance rings | 1.1 | 2.3 |
| geo_polygon | 1.0 | 4.3 |

All totals were equal, but for `knn`, where OpenSearch counts `k` for each shard, and 42 of 1,250 with `max_expansions: 2`, where it found more. Its shards each choose two terms, and with one shard [the totals are equal](bugs/expansions-came-from-statistics.md).
