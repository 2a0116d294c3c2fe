# After new synonyms, a point in time that was sorted by a field repeated or skipped listings

Status: fixed
Kind: wrong answer

**Found by** a tester of paging.

**How it showed.** A field got a `search_analyzer` with synonyms between two pages by `from`. Both were a 200, and five listings were on both. Taking a synonym away made the second page skip five, and so did removing an alias that the query named in `_index`.

**Cause.** A scroll's id has a hash of what its search meant, and the aliases that it asked for. A point in time has no search of its own, so it compared each with a reading under the fields of its start. That reading had today's analyzers and aliases.

**Fix.** The old analyzers are not known, so any change to them is a 404 for each search that may analyse text. That is one which names an analyzer, or asks for a field that is text or unmapped. The id has a hash of the aliases, and a change is a 404 for a search that asks for them.

**Test.** `PointsInTimeTest.newAnalyzersEndTheSearchesOfTextWhateverTheirOrder` and `aChangeOfAliasesEndsTheSearchesThatAskForThem`.

**Cost.** A search of text also ends at synonyms that are not for its words.
