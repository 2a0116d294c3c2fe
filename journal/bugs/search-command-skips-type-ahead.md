# The `search` command leaves out `search_as_you_type` fields

Status: fixed
Kind: wrong answer

**Found by** a tester.

**How it showed.** If titles have that type, `evenkeel search nurse` reports 0 matches and exits with 0. `--fields title` finds them.

**Cause.** `SearchCommand.isText` accepts only the type `text`.

**Fix.** It takes that type for text, and so does the check of a word that is to be pinned.

**Test.** `ClientCallsIT.theSearchCommandLooksInFieldsForTypeAhead`.
