# A change of synonyms was refused for an unrelated field

Status: fixed
Kind: other promise

**Found by** a tester of [an earlier fix](redefinition-leaves-fields-unindexed.md).

**How it showed.** After `PUT _mapping` had added a field that one stored listing did not fit, new search synonyms got a 400.

**Cause.** That fix had every next redefinition build.

**Fix.** Only one that has `mappings`, or is empty, does.

**Test.** `EditionsTest.aChangeThatOnlyQueriesReadNeedsNoBuildAfterAnAddedField`.

**Cost.** None.
