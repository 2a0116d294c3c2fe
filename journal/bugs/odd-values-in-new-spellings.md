# Three odd values were misread

Status: fixed
Kind: wrong answer

**Found by** a tester of the fixes to spellings, facets and `load`.

**How it showed.** An update with null `if_seq_no` and `if_primary_term` in its body was applied with no condition. A `date_range` bound of `1e19` became a date before 1970. `load` had no way to take the real `_id` `NA`.

**Cause.** A null counted as absent, and the bound overflowed a long. [The check for placeholders](load-misreads-four-small-files.md) had no exception.

**Fix.** The first two get a 400. `--id-field _id` takes any `_id`.

**Test.** `ClientsSpellingsTest.anUpdatesConditionMayBeInItsBody`, `RangeFacetBoundsTest.aDatePastAllLongsIsRefused` and `IdsTest` failed without it.

**Cost.** None.
