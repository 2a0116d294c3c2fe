# A nested facet or sort was refused if one of several indexes lacked the path

Status: fixed
Kind: other

**Found by** a tester of the fixes to search answers. A tester of the clients noted the sort.

**How it showed.** It was a 400, "mapped differently". OpenSearch answers it.

**Cause.** `Shapes` blanked fields' names but kept a nested aggregation's paths. The hidden plan of `min_doc_count: 0` had a level fewer where the field was unmapped. A sort looked its path up even for an unmapped field.

**Fix.** `nested` and `reverse_nested` have one shape. The hidden plan takes its levels from the index that has the field. A sort by an unmapped field ignores `nested`.

**Test.** `SeveralIndexesIT.aNestedFacetOrSortMayNameAPathThatOneIndexLacks`.
