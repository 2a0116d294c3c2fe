# Differences in functions and terms facets

Status: fixed
Kind: wrong answer

**Found by** a tester of the search kernel.

**How it showed.** `score_mode: first` got a 400 from a function that did not apply. A nested `field_value_factor` got one from deleted listings. A bucket without values came last in order of `max` ascending. `missing` with `min_doc_count: 0` gave no empty bucket.

**Cause.** Every function was worked out. Nested queries and the filters of nested sorts ran on all objects, for speed. An empty `min` or `max` was ordered as no number. Only servers made the `missing` bucket.

**Fix.** The first function ends the loop. A query that `Nodes.mayFail` runs only on the candidates' objects. An empty `min` or `max` is ordered as an infinity. The router adds the bucket, for a keyword only, as OpenSearch does.

**Test.** `JobBoardsIT`, with OpenSearch's answers to `boards/combinations.txt`, and `CombinedOptionsIT.aFunctionDoesNotFailForADeletedListingsObjects`.

**Cost.** A nested sort whose filter has a `field_value_factor` checks objects one by one. Not measured.
