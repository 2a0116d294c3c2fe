# The later features, on real adverts

**Problem.** Suggestions, scripts, scopes and writes by query came after the kernel was tuned, and had been timed only on made-up listings. Each was timed beside OpenSearch 3.5 on 60,000 listings spliced from New York City's job postings.
Three servers, a router, three nodes of OpenSearch and the client shared four cores of a machine whose load average was 50 to 200. So the figures are CPU time of all an engine's processes, without compiler threads, and only those of one run compare.
Code on such a machine stays cold for minutes: the same search cost 9 ms at first and 3 ms later. [The current figures](../docs/search.md#cost-and-tests) are in the manual.

Collapsing, function scores, highlights and `top_hits` cost a half to a twentieth of OpenSearch's CPU, and were left alone.

## Near terms without automata

Term and phrase suggestions and fuzzy completions cost 1.8 to 3.3 times OpenSearch's CPU. Building Levenshtein automata was 52% of the cluster's samples for the first two, and 19% over all completions.
The router built each word's to weigh it, and each server built it again. A fuzzy completion has one for each tier.

| Option | Verdict |
|---|---|
| A larger cache of automata | Misspellings seldom repeat, and each server would still build its own. |
| Send the automaton with the plan | It takes about 100 KB for a word. |
| Test every term, as `TermLetters` does | Kept for whole words on servers. Its signatures cannot rule out a term by its start alone. |
| **Walk the sorted terms with a table of edits** | Chosen, as `EditWalk`, for routers, for prefixes, and for a field whose letters are not ready. |

| CPU for a search, ms, in turn | Before | After |
|---|---|---|
| Fuzzy completion | 31; 22; 14 | 6.7; 4.3; 5.6 |
| Term suggestions | 23; 24; 19 | 14; 7.3; 6.1 |
| Phrase suggestions | 28; 34; 24 | 15; 13; 9.4 |
| A plain search, to show how much colder the first cluster was | 6.2; 3.3; 2.7 | 3.9; 1.4; 1.9 |

All 60 answers of each kind that were compared were the same.

A server may still give a fuzzy query to Lucene, so the limit on automata stays. The router builds them to weigh them only once a bound by their lengths passes that limit. So it refuses the same searches as before.

## Rechecking one listing

A delete by query, a scoped user's get or write, a named query and a pinned view each index one listing to test a query on it. They analysed all of it, though most read one keyword. `FieldsRead` now names the fields.
Evaluating queries on the JSON itself would be quicker still, but would be a second engine that must agree with the first. 
**It did not speed up a delete by query.** One of 1,500 listings took 0.5, 0.7 and 0.3 s with it, and 0.5, 0.4 and 0.5 s without. The 3.5 s of an earlier release had already gone, and the router's part was small.
What is left is on the servers: the leader and the owner each analyse a deleted listing for its words, and the bank holds its rounds. That is 4 to 13 times OpenSearch's CPU, and is now the widest gap.

An index with a completion field was also analysed again by all three members, for the sake of routers of feature level 15. Those can no longer join. The gain of dropping that was not measured by itself.

## Scripts that hold the score

The promise that a formula costs at most twice `field_value_factor` held only for `_score * x` and `_score + x`. With statements, a root of the score, or a second term, the query could skip nothing.

| CPU for a search, ms | `field_value_factor` | A sum of two fields | `Math.sqrt(_score)`, a bid and an age | Statements |
|---|--:|--:|--:|--:|
| At first | 2.6 | 9.6 | 7.2 | 11.6 |
| Solve the bound for the score, by halving | 2.4 | 6.4 | 4.3 | 4.6 |
| Split the tiers by a second field | 3.9 | 4.7 | 2.5 | 3.5 |

Each row is one run after a restart. Rewriting more forms into `_score * x` would have needed a rule for each, and changes rounding. Halving needs only the ranges that scripts already have.

Two forms still cost more. A boost for each employer from a map, and a distance, have no bins to split by. Giving a point that every listing has a range gained about a tenth. Rings, as a decay function has, were not tried.

## Scoped counters

A leader did not [run a scoped user's script again](scripts.md#busy-counters), since it sees hidden fields and knows no filter.

| Option | Verdict |
|---|---|
| Send the scope to the leader | A second place would enforce scopes, and would analyse listings on its loop. |
| **Allow it where the scope cannot matter** | Chosen. The script touches only numbers that are visible and that the filter does not read. The result must equal the checked one in all else. |

From 16 clients over TLS, on warming nodes that took turns, a scoped counter went from 17, 35, 30 and 56 increments a second to 164, 280, 360 and 415. An unscoped one had 138, 325, 395 and 516, and then 119, 325, 338 and 553.

With that test taken out, three of the five races in `ScopedWritesTest` fail. The leader also ran each script twice, to foresee a run of edits and to decide it, and now keeps the first result. That took a sixth of the samples, but the rate did not measurably rise. The 250 increments a second that prompted this were those of cold nodes: an unscoped counter took 1,200 from 64 clients before any change.

## Long lists

A list of over 64 terms went through Lucene's sorted seeks, which were a fifth of the servers' samples in a `rescore` of 100. Each term is now found by its hash. That was not timed again.

## Left as they are

- A completion still costs about twice OpenSearch's CPU, and as much on 4,600 listings as on 60,000. It is three rounds to every server: to choose, to fetch and to check.
- An update by query and a reindex cost 1.1 to 2.8 times OpenSearch's CPU. The profile is that of any write: folding, compressing and counting words.
- Opening a scroll or a point in time takes about twice as long as in OpenSearch, since it asks every server in three rounds.
- `load` takes about 3 s of CPU for 200 rows, and 8 to 10 s for 20,000, in any format.
- The OpenSearch at hand had no k-NN plugin. Vectors were checked against a plain scan, and their profile showed nothing to cut.
