# A workbook's row of totals, or a banner, is stored as a listing

Status: fixed
Kind: wrong answer

**Found by** a tester.

**How it showed.** A table's totals row has no label, or one such as `Ergebnis`. It is stored with the sum of all salaries, and leads a sort by pay. Banners and lines of text under a table become listings too. One of six public workbooks of jobs had such a line.

**Cause.** `TableRows` knew totals by a few labels. Neither a table's part nor the formulas were read.

**Fix.** A row is reported if its table declares it as totals, or a formula in it sums up the cells above. In any table, so is a lone text among three columns or more, and a row of dashes.

**Test.** `WorkbookCellsTest.aTablesRowOfTotalsIsNoListingInAnyLanguage`, `aSumOfItsOwnColumnMakesARowOfTotals` and `aBannerIsNoListing`; `DatabaseDumpsTest.aRuleUnderTheHeadingsIsNoListing`.

**Cost.** A listing that has one text and nothing else needs `--no-notices`. Totals that are plain values under an unknown label, as in CSV, [still load](totals-under-an-unknown-label-load.md).
