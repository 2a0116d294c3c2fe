# `more_like_this` found nothing through a pattern of fields

Status: fixed
Kind: wrong answer

**Found by** a tester of reports.

**How it showed.** `"fields": ["title_*"]` gave a 200 with no hits. Separately, `_validate/query?rewrite` said that any `more_like_this` matches nothing.

**Cause.** The pattern was taken for an unmapped name. Validation ran no preliminary search.

**Fix.** Patterns stand for their text and keyword fields. Validation runs the preliminary searches when it shows the query.

**Test.** `JobBoardsIT`, with OpenSearch's answers to `boards/combinations.txt`, and `CombinedOptionsIT.aRewrittenQueryShowsTheWordsThatItChose`.

**Cost.** None.
