# Small differences around aliases and URL parameters

Status: fixed
Kind: wrong answer

**Found by** a tester of clients.

**How it showed.** `board-*,-board-preview` also dropped a board with an equal filter. A `global` facet over a filtered alias and another index, `track_total_hits: -1` and a bare `?version` got a 400. `sort` and `docvalue_fields` in the URL replaced the body's, and `_count?q=` ignored a body. Removing an alias from `*` beside a `remove_index` got a 404. The error for too many long filters did not mention aliases.

**Cause.** Aliases were compared by their filters. `global` had two shapes of plan. Every URL parameter overwrote the body. An index that a request deletes had no aliases left to remove.

**Fix.** Aliases are excluded by name, and `global` has one shape. The two lists add to the body's. `_count`, `_explain` and `_validate/query` refuse two queries. A removal takes a deleted index, and the error names aliases. Their limit stays.

**Test.** `JobBoardsIT`, with OpenSearch's answers to `boards/combinations.txt`.

**Cost.** None measured.
