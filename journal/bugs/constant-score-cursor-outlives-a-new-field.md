# A cursor by score ended early at a new field, if its query weighed no term

Status: fixed
Kind: wrong answer

**Found by** a tester of the fix for [new fields](new-field-changes-a-running-query.md).

**How it showed.** A `should` clause with no words and `zero_terms_query: all` was on an unmapped field, and no other clause had a word. The field was mapped between two pages, and every score rose by 1. The next page was an empty 200.

**Cause.** A cursor's mark was checked only if the query weighed a term. Otherwise the paging would have ended whenever unused statistics expired.

**Fix.** Such a search has a mark that covers its fields alone, and that is always checked.

**Test.** `PagingIT.alsoIfItsQueryWeighsNoTerm`, which was expected to fail until this fix.

**Cost.** A search that is sorted by `_score` explicitly is parsed once more. Over several indexes, it waits for a router's first statistics even if it needs none. A cursor that has lost some digits is a 404 here too.
