# Searches under custom analysis differed from OpenSearch's

Status: fixed
Kind: wrong answer

**Found by** comparing with OpenSearch 3.5.

| How it showed | Cause |
|---|---|
| `Bäck*` missed "Bäcker", and synonyms after `asciifolding` were refused | A filter had one form. OpenSearch has others for partial words and for synonym rules. |
| `"stopwords": "job,jobs"` did nothing | A string was a list of one. |
| `salary.\*:>45000` found nothing | A range took its field's name literally. |
| `minimum_should_match` was ignored | It applied only to the parts that the parser found, not the analyzer. |
| `bool_prefix` missed a number | It made a prefix query, whose error `lenient` hid. |
| Dates under `a \|\| b`, and the key `Ref No.`, were refused | OpenSearch tidies both. |
| `jobs` joined two words | It took a zero-width space for part of a word. |

**Fix.** Each follows OpenSearch. A stored definition can be invalid when read the new way: a synonym may now be a stop word, or a filter's name have a comma.
So stored synonyms are `lenient`, and a stored part that fails with its lists split is read without splitting them.

**Test.** `AnalysisAnswersTest`, `SchemaTest` and `JobsAnalyzerTest`.

**Cost.** Search indexes are rebuilt once.
