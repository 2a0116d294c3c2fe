# An export through an alias failed when the alias moved

Status: fixed
Kind: other

**Found by** a tester of the core under faults.

**How it showed.** The next page was a 400, although the manual says that an export stays with its index.

**Cause.** Each page looked the name up again.

**Fix.** A page that is asked for through an alias takes the index from its cursor.

**Test.** `LongOperationsIT.anExportStaysWithItsIndexWhenItsAliasMoves`.

**Cost.** None.
