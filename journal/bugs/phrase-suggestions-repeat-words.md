# The phrase suggester shows a filler and doubles a word

Status: open
Kind: wrong answer

**Found by** a tester.

**How it shows.** With `stop` before `shingle` in the analyzer, `directr of nursing` is corrected to `director _ nursing nursing`. The false word also counts towards `max_errors` and `token_limit`.

**Suspected cause.** `TermSuggester.words` takes the first token at each position for a typed word. After a stop word, that is a shingle which begins with the filler.

**To try.** Tell shingles by their type or their position length, in `shingleSize` too.

**Test.** `TypedSearchesTest.aSuggestedPhraseHasEachWordOnceAndNoFiller` is expected to fail.
