# A test expected a word's name to go at the instant that its bulk ended

Status: fixed
Kind: test

**How it showed.** `LeavingServersIT.aWordThatADrainMustPutAboveTheLimitIsNamedBeforeItStarts` failed once in CI, before its drain. Health already named the word.

**Cause.** The word's best spread is 1.25x, so the logs show it excused part-way through the bulk, with no room for one more listing. It stays named while writes have lately waited for it,
and then [until its caps have fallen](excused-word-loses-its-name-early.md). The test looked once, straight after the bulk.

**Fix.** The test requires the name to go, and only then drains the server. It still requires the name at the instant that the drain starts.
