# `load` took hidden rows, and misread three kinds of cell

Status: fixed
Kind: wrong answer

**Found by** testers.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A workbook's hidden and filtered rows were loaded. | The attribute was not read. | Either reading may be meant, so `load` asks for `--hidden-rows` or `--no-hidden-rows`. | `WorkbookCellsTest.hiddenRowsAreAskedAbout` |
| A workbook's text `5.10` became a number, and numbers in mixed formats became codes. | Only the digits were judged. | The cell's type decides, unless the heading names a code or an amount. | `WorkbookCellsTest.aCellsTypeSaysWhetherALastZeroMatters` |
| A bare number of days was four years early in a workbook that counts from 1904. | Only a date's format applied the workbook's first day. | `Cell.asDate` applies it too. | `WorkbookTest.daysMayCountFrom1904` |
| A range of two `NaN`s matched every value, and `pay.gte` filled no range. | Only points had parts. | Ranges have them too. | `LoadUnderRulesIT.columnsFillARangeAndOneWithoutBoundsMatchesNothing` |

**Cost.** A workbook with hidden rows needs an option. In CSV, `5.10` under a name that says nothing is still a number if all the fractions have one length: [why](../reading-tables.md#cells).
