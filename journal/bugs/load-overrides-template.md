# `load` replaced a template's fields with its guesses

Status: fixed
Kind: wrong answer

**Found by** a tester who followed up reports.

**How it showed.** A CSV created an index that a template fitted. Its keywords became text, so a filtered alias was empty, and headings missed the template's fields.

**Cause.** `load` planned against an empty mapping, and sent every guess in the request that creates the index, which outranks templates.

**Fix.** `PUT /{index}?dry_run=true` shows what the index would be, and `load` plans against that. Creating the index first would leave it behind, with its aliases, when the file is refused. That is done only through a router of `2e4dda70`.

**Test.** `FeedsIT.aNewIndexTakesItsTemplatesFields`.

**Cost.** One request, and one more pass over a table whose columns the template names otherwise.
