# A negated word on unmapped fields dropped every listing

Status: fixed
Kind: wrong answer

**Found by** a tester of search answers.

**How it showed.** `simple_query_string` with `-agency` on `tags` found nothing until some listing had `tags`, and then all.

**Cause.** With no mapped field, a word gave no query. Lucene's parser takes that for a stop word, and drops it with its negation.

**Fix.** Such a word gives a query that matches nothing.

**Test.** `ScoresAndMatchesIT.noListingHasAWordInAFieldThatIsUnmapped`.

**Cost.** None.
