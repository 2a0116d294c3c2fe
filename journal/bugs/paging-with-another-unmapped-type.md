# Pages of two indexes skipped listings if unmapped_type was not the other's type

Status: fixed
Kind: wrong answer

**Found by** a tester of search answers.

**How it showed.** A field was a float in one index and unmapped in the other. With `missing: 0` and `unmapped_type: long`, `search_after` skipped listings or never ended, as it does in OpenSearch.

**Cause.** The index without the field read the cursor 0.41 as the long 0.

**Fix.** It takes the type from an index that has the field, as aggregations do. Such sorts without `missing`, which were a 400, are answered too.

**Test.** `ScoresAndMatchesIT.pagesOfTwoIndexesHaveEachListingOnceWhateverTheUnmappedType`.

**Cost.** None.
