# Searches of several indexes were refused as mapped differently when they were not

Status: fixed
Kind: wrong answer

**Found by** a tester of search answers.

**How it showed.** A 400 for a field sort with `track_scores`, for a `filter` facet on `_index`, and for `unmapped_type`.

**Cause.** The check compared whole plans, with each index's own weights and filters in them.

**Fix.** `Shapes` compares only what gives the results their meaning.

**Test.** `FacetsIT.severalIndexesMergeWhateverTheirWeightsAndFilters`.

**Cost.** None.
