# A row of totals under an unknown label loads as a listing

Status: fixed
Kind: wrong answer

**Found by** a review of [the fix for a workbook's totals](totals-row-loads-as-a-listing.md).

**How it shows.** A CSV file of jobs that pay 12, 30 and 25 ends with `Ergebnis,,67`. That row is stored as the best-paid listing, and is not reported. `Total,,67` is.

**Cause.** Text has no formulas and no table that declares its totals, so `TableRows` knew them only by a few labels.

**Fix.** `Totals` keeps each column's sum under both decimal marks, for all rows and since the last subtotal. It reports a row whose numbers are all sums or means, and names `--no-notices`. Since a listing can be a sum by chance, the row must end the listings or lack a value that they all have. Further signs are a sum that is not round, three addends, and six. A row with a gap needs one of them, and any other needs two. A first row that sums up the rest is known only at the end of the first pass, so it stops the load.

**Measured.** On tables of 2 to 200 of New York City's postings, with random columns, it found 723 of 749 rows of totals. It took a listing for totals in 4 of 5,400 tables without one. Both figures are from before the rule was [narrowed](ordinary-row-is-taken-for-a-mean.md).

**Limit.** The rest are small or round sums of a few rows. `Cook,1`, `Vet,2`, `X,3` is also three listings, and reporting it would fail every table that numbers three rows.

**Test.** `TwoReadingsTest.aRowThatSumsUpTheOthersIsReportedWhateverItsLabel`, `aFirstRowThatSumsUpTheOthersIsAskedAbout` and `aListingMayBeASumByChance`.

**Cost.** A table's numbers are parsed twice more in each pass. A `--dry-run` of 300,000 short rows took 8.8, 8.5 and 8.3 s, against 9.6, 9.1 and 8.7 s before, in turns on four cores. It used 7% more processor time.
