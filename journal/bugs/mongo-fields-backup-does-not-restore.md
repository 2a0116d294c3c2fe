# The backup of an index with a `$oid` field did not restore

Status: fixed
Kind: lost data

**Found by** a tester of the operator's tools.

**How it showed.** `export` succeeded, and `load` restored nothing, with a 400 about the mapping.

**Cause.** `load` unwraps MongoDB's `{"$oid": ...}` in plain rows, and did so in the export's definition too.

**Fix.** An export's first and last lines are left as they are, like its listings.

**Test.** `RestoreIT.fieldsThatAreNamedAsMongoDbWrapsValuesAreRestored`.

**Cost.** None.
