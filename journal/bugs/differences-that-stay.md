# Four answers that differ from OpenSearch's, and stay

Status: not a bug
Kind: other

**Found by** a tester of search answers, and a reader of the code. Each was run on OpenSearch 3.5.0, and is listed in the manual.

| Search | OpenSearch | Why ours stays |
|---|---|---|
| `term` 0 on a float | Leaves out -0.0 | They are the same number, and no feed means anything by the sign |
| `min_score` with a collapse's `inner_hits` | Shows inner hits below the score | Those are listings that the search has ruled out, and that its total does not count |
| `epoch_millis` bounds with `time_zone` | Moves them by the zone's offset | Such a number is an instant in every zone |
| Highlights of `should` within a `filter` | Marks them | They neither match nor score the hit. No listing or value differs |

A lead that `Hello` does not name its receiver gave no wrong answer, when a tester of the operator's tools swapped and reused servers' addresses.
