# A delete by query widened when an alias in its query moved

Status: fixed
Kind: lost data

**Found by** a tester of the clients, who read it in the code. The test then showed it.

**How it showed.** A delete by query with `must_not` of `_index: open` deleted listings that it had not matched, once the alias `open` was removed. A scroll with such a term ended early.

**Cause.** Each page parses the query again, and took the index's aliases of the moment.

**Fix.** Every page takes those of the first. A scroll's id carries them if its query asks for them.

**Test.** `LongOperationsIT.anAliasInAQueryKeepsItsMeaningFromPageToPage`.
