# A cursor by score ends early at a new field, if its query weighs no term

Status: open
Kind: wrong answer

**Found by** a tester of the fix for [new fields](new-field-changes-a-running-query.md).

**How it shows.** A `should` clause with no words and `zero_terms_query: all` is on an unmapped field, and no other clause has a word. The field is mapped between two pages, and every score rises by 1. The next page is an empty 200.

**Cause.** A cursor's mark is checked only if the query weighs a term. Otherwise the paging would end whenever unused statistics expire.

**Not made.** Such a cursor needs a second kind of mark, which covers the fields alone, for one index and for several. That is a change to the marks of all paging, for a query that scores every listing alike.

**Test.** `PagingIT.alsoIfItsQueryWeighsNoTerm` is expected to fail.
