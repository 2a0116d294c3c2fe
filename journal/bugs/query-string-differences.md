# Query strings and `multi_match` found other listings than OpenSearch's

Status: fixed
Kind: lost data

Found by testers of clients and of answers. The first row could make a delete by query remove listings that it should spare.

| Search | Got | Fix |
|---|---|---|
| `query_string` `*` with `default_field` or `fields` | Every listing | Those that have one of the fields |
| `title:[F TO G]` | Nothing, since terms are in lower case | Bounds are normalized, as patterns are |
| `"" dog`, or any query for `""` on a boolean | Every listing with `false` | No match, or a 400 unless lenient. Only a listing's empty string is false |
| `multi_match` with `zero_terms_query: all` | It applied only if no field had terms | It applies to each field |

One reported difference is none. `title:*` matches a listing whose title is empty, and so it does on OpenSearch 3.5.0, whose hits were checked. Only its total without hits leaves that listing out.

## Test

Ten searches in `searches.txt` for `OpenSearchAnswersTest`, with OpenSearch 3.5.0's recorded answers.

## Cost

None.
