# A workbook's row of totals, or a banner, is stored as a listing

Status: open
Kind: wrong answer

**Found by** a tester.

**How it shows.** A table's totals row has no label, or one such as `Ergebnis`. It is stored with the sum of all salaries, and leads a sort by pay. Banners and lines of text under a table become listings too. One of six public workbooks of jobs had such a line.

**Suspected cause.** `TableRows.isTotals` knows a few words. `Sheet` reads neither a table's `totalsRowCount` nor merges across columns.

**To try.** Report declared totals, a row that sums its own columns, and a row of one cell among full ones.

**Test.** `WorkbookCellsTest.aTablesRowOfTotalsIsNoListingInAnyLanguage` is expected to fail.
