# The phrase suggester shows a filler and doubles a word

Status: fixed
Kind: wrong answer

**Found by** a tester.

**How it showed.** With `stop` before `shingle` in the analyzer, `directr of nursing` is corrected to `director _ nursing nursing`. The false word also counts towards `max_errors` and `token_limit`.

**Cause.** `TermSuggester.words` takes the first token at each position for a typed word. After a stop word, that is a shingle which begins with the filler.

**Fix.** Shingles are told by their type. An analyzer that gives nothing else is a 400.

**Test.** `TypedSearchesTest.aSuggestedPhraseHasEachWordOnceAndNoFiller`.
