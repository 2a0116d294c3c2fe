# A nested facet is refused if one of several indexes lacks the path

Status: open
Kind: other

**Found by** a tester of the fixes to search answers.

**How it shows.** It is a 400, "mapped differently". OpenSearch answers it.

**Cause.** Probably that `Shapes` blanks fields' names but keeps a nested aggregation's paths.

**Fixes left to try.** Compare the depth alone. None was tried.

**Test.** `SeveralIndexesIT.aNestedFacetMayNameAPathThatOneIndexLacks`, marked as a known bug.
