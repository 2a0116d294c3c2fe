# Small differences from OpenSearch in the document API

Status: fixed
Kind: wrong answer

**Found by** a tester of the clients, who compared each with OpenSearch 3.5.0.

| How it showed | Cause | State |
|---|---|---|
| An upsert of `1.2345678E7` mapped a `long`, which dropped later fractions | It was written back as `12345678` | Fixed |
| An `_msearch` header with `"index": []` searched every index | It replaced the URL's index with none | Fixed |
| An `_mget` with `ids` before `docs` answered in another order | `docs` was always read first | Fixed |
| An `_mget` of an id with half an emoji returned the listing `job?` | Only writes checked their ids | Fixed |
| `"require_alias": false` in an action line refused the bulk | It was no known field | Fixed |
| A bare `0.0000001` in a keyword was indexed as `1E-7` | The number's own text was not kept | Fixed |
| `""` did not take a number's `null_value` | It was read as no value | Fixed |
| `ignore_malformed` dropped a longitude of 286, and did not wrap it | A point out of range was malformed | Fixed |
| `_source_excludes` left `{}` in an array | An emptied object was still copied | Fixed |

The expected values of the last four are OpenSearch's, oddities included: WKT is not wrapped, and an array that an exclusion reaches into also loses objects that were empty before.
Two differences are kept. A bare `-0` in a keyword is `0`. And a bare decimal in a query keeps its text too, so it finds the listing that has it, which in OpenSearch it need not.

**Cost.** Three of them change how a stored listing is indexed, so the search index is format 7, and is rebuilt once.

**Tests.** `DocumentsIT`. The `_msearch` header has none.
