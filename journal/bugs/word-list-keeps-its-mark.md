# A word list's first line kept its byte order mark

Status: fixed
Kind: wrong answer

**Found by** a tester who followed users' reports, as a lead.

**How it showed.** The first stop word of a file that Notepad had saved matched nothing, and a first comment became a rule.

**Cause.** The mark was read as text.

**Fix.** It is dropped, as `pin` and `load` do.

**Test.** `WordListsTest.theDefinitionKeepsTheLinesInPlaceOfTheName`.

**Cost.** An index keeps the lines that it read, so give it the list again.
