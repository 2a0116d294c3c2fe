# Formulas that were never calculated are loaded as 0

Status: fixed
Kind: wrong answer

**Found by** a tester.

**How it showed.** XlsxWriter, which pandas uses, stores 0 for every formula and sets `fullCalcOnLoad`. Each such salary or link is loaded as 0, with no note.

**Cause.** `Sheet` refused only a formula with an empty value, and `calcPr` was not read.

**Fix.** If the workbook asks to be calculated when it is opened, or was not when it was saved, a column whose formulas all give 0 refuses the file. So does a formula of text with no value at all.

**Test.** `WorkbookCellsTest.aFormulaThatWasNeverCalculatedIsNotZero`, `aZeroAmongOtherResultsIsOne` and `aFormulaOfTextNeedsAResultThoughThatMayBeEmpty`.

**Cost.** Such a workbook must be saved again even if its zeros are right. A writer that gives results for only some formulas of a column is believed for all.
