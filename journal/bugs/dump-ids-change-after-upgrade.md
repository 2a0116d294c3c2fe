# A dump whose ids have a backslash is doubled by its first load after 0.2.0

Status: open
Kind: wrong answer

**Found by** a tester.

**How it shows.** Release 0.2.0 stored the id `ACME\\7` as the dump spells it. The same command now stores `ACME\7`, so 30 listings became 60, with exit code 0.

**Suspected cause.** `Backslashes.areEscapes` turns escapes on unasked, and `Ids.stated` takes the unescaped cell. `FormerIds` covers only ids that are made from content.

**To try.** Look up the former spelling of a stated id before the first write, as `ContentIds.place` does.

**Test.** `LoadIntoAnIndexIT.aDumpThatWasLoadedWithItsEscapesAsTextIsNotDoubled` is expected to fail.
