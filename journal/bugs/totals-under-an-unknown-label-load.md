# A row of totals under an unknown label loads as a listing

Status: open
Kind: wrong answer

**Found by** a review of [the fix for a workbook's totals](totals-row-loads-as-a-listing.md).

**How it shows.** A CSV file of jobs that pay 12, 30 and 25 ends with `Ergebnis,,67`. That row is stored as the best-paid listing, and is not reported. `Total,,67` is.

**Cause.** Text has no formulas and no table that declares its totals, so `TableRows` knows them only by a few labels.

**Why it is open.** More labels would cover only more languages. A check of the sums would cover all, but it needs the decimal mark, which is settled after the rows are read. In a short file a real listing can equal the sum of those above it, too. It has not been tried.

**Test.** `TwoReadingsTest.aLastRowThatSumsUpTheOthersIsReportedWhateverItsLabel` is expected to fail.
