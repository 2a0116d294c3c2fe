# A null filter made an alias of every listing

Status: fixed
Kind: lost data

**Found by** a tester of the fixes to deletes by query.

**How it showed.** A new index or a template took `"filter": null`, and a delete by query through that alias took everything.

**Cause.** Only the alias endpoints checked for it.

**Fix.** The check is where every alias's options are read.

**Test.** `StatedDefinitionsTest.noAliasTakesANullFilter`.

**Cost.** A stored template with such a filter refuses new indexes until it is mended.
