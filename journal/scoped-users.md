# A scope is enforced round the plan, not in each query

A partner's write key could delete every employer's listings, and no log named it. A filtered alias was no boundary, since a get passed it.

| Question | Options | Chosen |
|---|---|---|
| How an endpoint learns of a scope | Pass it to each call, or build the endpoints over a narrower catalog | Build them, once for each user. No call can be forgotten, and other users' requests pay one null check. A route that is not listed is closed. |
| Where the filter goes | Beside an alias's filter in the parser, or round each finished plan | Round the plan. An alias's filter is shown in explanations, travels in the scroll id, and is left out of expansions, word counts, `min_doc_count: 0` and reads by id. Only a global aggregation needs its own rewriting. |
| Hidden fields | Refuse a query that names one, or take it for unmapped | Unmapped, in a masked `Schema`. Patterns, `*` and scripts are then covered, and no error shows that the field exists. Sources are cut before anything renders them. |
| A write's race | `if_seq_no` from the router's read, or a guard beside the condition | A guard, `WriteOp.basis`. A feed's external version needs the condition for itself, and a delete needs "still absent". It costs a read, and needs feature level 17. |
| Replacing a listing that has hidden fields | Drop them, refuse, or keep them | Keep them. Arrays of objects have no identity to keep them by, so a change to one is refused. |
| Scores | The whole index's counts, counts within the filter, or none | None by default: one score gives a word's count in others' listings. Counts within the filter would take a preliminary search each time, which a scroll cannot make. `--shared-scores` ranks better where the counts are no secret. The loss in ranking was not measured. |
| The users' file | A new format, or a second file | A second file. An old router that cannot read a new format keeps its last reading, revoked passwords included, and then cannot restart. |

`ScopedReadsTest` puts one employer's listings in two indexes, alone and among others with secret fields, and requires equal answers to some 70 requests.

**A wrong guess.** We took any query for a good filter. The kernel runs whatever can fail last, so a filter with a script ran after the user's own function, whose error quoted another listing's value. Such filters are now refused.

**Cost**, on three busy cores with three servers, against an unscoped user: a bulk of 2,000 new listings took 0.8 s for 0.5 s, replacing them 3.4 s for 2.6 s, a get 1.4 ms for 1.3 ms, and an `_mget` of 2,000 138 ms for 59 ms. Searches did not differ.

**Still shared.** Ids, `_seq_no`, and time. An export's cursors are hashes of all ids, so it is closed under a filter.
