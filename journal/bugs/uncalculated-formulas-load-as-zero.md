# Formulas that were never calculated are loaded as 0

Status: open
Kind: wrong answer

**Found by** a tester.

**How it shows.** XlsxWriter, which pandas uses, stores 0 for every formula and sets `fullCalcOnLoad`. Each such salary or link is loaded as 0, with no note.

**Suspected cause.** `Sheet.readCell` refuses only a formula whose value is empty, and `Workbook.readTabs` does not read `calcPr`.

**To try.** Under `fullCalcOnLoad`, take a formula's 0 for no result. Also refuse a formula of type `str` that has no value, which is now an empty cell.

**Test.** `WorkbookCellsTest.aFormulaThatWasNeverCalculatedIsNotZero` is expected to fail.
