# `search_as_you_type` ranks otherwise than OpenSearch around stop words

Status: fixed
Kind: wrong answer

**Found by** a tester.

**How it showed.** Under `english`, `director of ` gives "Director of Nursing" and "Director, Technical" one score, where OpenSearch has the first well ahead. Totals differ too under `operator` or `minimum_should_match`.
On real titles, 8 of 120 texts differed under stop words, 3 of 81 under a `synonym_graph`, and none of 142 without either.

**Cause.** `Shingles` uses Lucene's `ShingleFilter` with an empty filler, which begins shingles at gaps and follows no graph. OpenSearch uses `FixedShingleFilter`.

**Fix.** Version 3 of [the analysis](../analysis-versions.md) uses that filter. An index takes it when it is built at feature level 18, so none mixes the two.

**Test.** `TypedSearchesTest.aStopWordThatWasTypedFavoursTitlesWithOneThere`.

**Cost.** An older index ranks as before until it is redefined. A text with more paths than Lucene's filter follows is a 400.
