# Small differences from OpenSearch in the document API

Status: partly fixed
Kind: wrong answer

**Found by** a tester of the clients, who compared each with OpenSearch 3.5.0.

| How it showed | Cause | State |
|---|---|---|
| An upsert of `1.2345678E7` mapped a `long`, which dropped later fractions | It was written back as `12345678` | Fixed |
| An `_msearch` header with `"index": []` searched every index | It replaced the URL's index with none | Fixed |
| An `_mget` with `ids` before `docs` answered in another order | `docs` was always read first | Fixed |
| An `_mget` of an id with half an emoji returned the listing `job?` | Only writes checked their ids | Fixed |
| `"require_alias": false` in an action line refused the bulk | It was no known field | Fixed |
| A bare `0.0000001` in a keyword is indexed as `1E-7` | The number's own text is not kept | Open |
| `""` does not take a number's `null_value` | It is read as no value | Open |
| `ignore_malformed` drops a longitude of 286, and does not wrap it | A point out of range is malformed | Open |
| `_source_excludes` leaves `{}` in an array | An emptied object is still copied | Open |

The open ones were not attempted. Three of them change how a stored listing is indexed, and so need a rebuild of the search index.

**Tests.** `DocumentsIT`, whose tests of the open ones are marked as known bugs. The `_msearch` header has none.
