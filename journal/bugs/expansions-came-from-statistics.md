# A low `max_expansions` chose the wrong terms

Status: fixed
Kind: wrong answer

Tests: `boards/expansions.txt` in `JobBoardsIT`, and `PagingIT.aScrollKeepsItsExpansionsWhileOtherSearchesFollowTheWrites`.

In a timing run, 42 of 1,250 totals with `max_expansions: 2` were below OpenSearch's. The likely cause of those is OpenSearch's three shards, each of which takes its own two terms: the first row shows the same.
But looking for it showed a real fault. The terms came from the published statistics, which lack rare and new words and still have deleted ones.

Each row has 800 random searches on three servers: `match`, `fuzzy`, `match_phrase_prefix`, `match_bool_prefix`, `multi_match` and both query strings, on text, keyword and nested fields. Each of OpenSearch 3.5's shards was merged to one segment.

| Totals that differ from OpenSearch's | With one shard | With three |
|---|---|---|
| 3,000 words, all published, before the fix | 0 | 507, all lower here |
| 240,000 rare words in four fields, before | 375 | 272 |
| The same, after | 0 | 378, all lower here |

Now one preliminary search asks every server for the first terms of all the search's words, among the live listings that it answers for. The router keeps the first of those, so placement has no part in the answer.
A scroll or a write by query asks once. Asking for each page would let a delete by query go on to further terms as it deleted the first.

A phrase prefix with a synonym of several words ignored the limit. Each spelling's last word now has its own first terms, as in OpenSearch.
