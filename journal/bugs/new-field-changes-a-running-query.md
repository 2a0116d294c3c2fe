# A new field changed the meaning of a scroll, a reindex or a delete by query

Status: fixed
Kind: lost data

**Found by** a tester of the clients, and by a tester of search answers.

**How it showed.** With no fault and no error, in four ways.

- A reindex of `exists: salary` left out the 20 of 100 listings that were edited from `salary.hourly` to the new `salary.yearly`.
- A reindex with `must_not` on an unmapped field copied listings that had been given that field.
- A delete with such a query deleted a listing that had just been given it, when a second field was mapped under the page's search.
- A scroll ended after 20 of 200 listings, when a new field made a dropped stop word count.

**Cause.** The [earlier fix](by-query-widens-at-a-new-field.md) picked among two readings of the query, and no choice is right for every listing. Scrolls had no rule.

**Fix.** Those readings are gone. Each page compares the query as the first and the newest mapping read it, and the operation ends with an error if they differ. So does a listing of a newer mapping than its page's.
A `search_after` cursor has no room for its query's meaning, so its mark covers the age of the query's newest field. At first it counted all the index's fields, and `PagingIT.aNewFieldEndsNoPaging` failed.

**Test.** `LongOperationsIT.aReindexStopsAtANewFieldOnlyIfThatChangesItsQuery`, `aScrollEndsAtANewFieldOnlyIfThatChangesItsSearch` and `PagingIT.aNewFieldEndsThePagingWhoseScoresItCanChange` failed without it. The earlier fix's two tests expected the operation to go on. They now take that error in place of the full count.

**Cost.** A long operation whose query names an unmapped field, or a pattern such as `*`, must be run again if such a field is mapped. So must paging by score with `search_after`.
