# Five ways in which `load` exited 0 with other data

Status: fixed
Kind: wrong answer

**Found by** a tester of the operator's tools.

**How it showed.** 
- After 100 rows of "Until filled", `03/01/2027` was read as January, beside `01/15/2027`.
- `20240131` in a date field was indexed in 1970.
- A restore that was run again raised versions, so the next external version got a 409.
- A second load of a file with `_updated` made duplicates.
- A row with its own object called `_source` lost its other fields.

**Cause.** In that order: the survey stopped trying dates in a column that had few; the cluster reads any number as milliseconds; an exported version always rose over a stored one;
names with an underscore were typed, and so respelled, only once the cluster had mapped them; any row with `_id` and `_source` was taken for a hit.

**Fix.** Dates whose order matters are always read. Eight digits that spell a day are that day. The same source keeps its version. Only the cluster's own names are left untyped. Such a row is reported.

**Test.** Three tests at the end of `InferenceTest`, `ListingFileTest.fieldsBesideASourceAreNotDropped` and `VersionsTest.anExportedVersionIsKeptAndAnExportedDeleteTakesNoListing`, which used to expect the rise.

**Cost.** None.
