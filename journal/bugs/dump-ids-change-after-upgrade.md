# A dump whose ids have a backslash is doubled by its first load after 0.2.0

Status: fixed
Kind: wrong answer

**Found by** a tester.

**How it showed.** Release 0.2.0 stored the id `ACME\\7` as the dump spells it. The same command now stores `ACME\7`, so 30 listings became 60, with exit code 0.

**Cause.** Escapes are now read unasked, and only ids from content had a former spelling.

**Fix.** If an earlier release read some id of the file otherwise, `RespelledIds` looks up both spellings before the first write. A listing that is only under the former stays there.

**Test.** `LoadIntoAnIndexIT.aDumpThatWasLoadedWithItsEscapesAsTextIsNotDoubled`.

**Cost.** One more pass over such a file, with those ids in memory.
