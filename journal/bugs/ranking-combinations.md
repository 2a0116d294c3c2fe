# Combinations of search options gave wrong answers

Status: fixed
Kind: wrong answer

**Found by** a tester of ranking.

**How it showed.** Under `rescore`, a `post_filter` changed other buckets' `top_hits`. `more_like_this` under `_only_nodes` lost its example. A field in both `fields` and `docvalue_fields` came twice. A completion left out `fields` and `version`. A `hybrid` page from 100 had arbitrary hits.

**Cause.** Each option had been written and tested alone.

**Fix.** Facets get a window chosen without the filter. Examples and their words' counts come from all servers. `fields` replaces the other forms. Completions are written by the code that writes hits. A `hybrid` page past the default depth needs a `pagination_depth`.

**Test.** `CombinedOptionsIT`, whose seeded test draws options together and compares each part of the answer with a search for that part alone. Also `JobBoardsIT`, with OpenSearch's answers to `boards/completions.txt`.

**Cost.** One more preliminary search for each rescorer, when a search has both a `post_filter` and `top_hits`.
