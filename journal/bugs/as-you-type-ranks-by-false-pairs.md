# `search_as_you_type` ranks otherwise than OpenSearch around stop words

Status: open
Kind: wrong answer

**Found by** a tester.

**How it shows.** Under `english`, `director of ` gives "Director of Nursing" and "Director, Technical" one score, where OpenSearch has the first well ahead. Totals differ too under `operator` or `minimum_should_match`.
On real titles, 8 of 120 texts differed under stop words, 3 of 81 under a `synonym_graph`, and none of 142 without either.

**Suspected cause.** `Shingles` uses Lucene's `ShingleFilter` with an empty filler, which begins shingles at gaps and follows no graph. OpenSearch uses `FixedShingleFilter`.

**To try.** Use that filter, in a new [version of the analysis](../analysis-versions.md), since terms change.

**Test.** `TypedSearchesTest.aStopWordThatWasTypedFavoursTitlesWithOneThere` is expected to fail.
