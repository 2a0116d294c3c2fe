# The `search` command leaves out `search_as_you_type` fields

Status: open
Kind: wrong answer

**Found by** a tester.

**How it shows.** If titles have that type, `evenkeel search nurse` reports 0 matches and exits with 0. `--fields title` finds them.

**Suspected cause.** `SearchCommand.isText` accepts only the type `text`.

**Test.** `ClientCallsIT.theSearchCommandLooksInFieldsForTypeAhead` is expected to fail.
