# A workbook's time past midnight is loaded as a date in 1900

Status: open
Kind: wrong answer

**Found by** a tester.

**How it shows.** A shift's end is its start plus its hours, in the format `hh:mm`. For a night shift the number is 1 or more. The cell shows `06:00`, and `1900-01-01T06:00:00` is stored, with no note.

**Suspected cause.** `CellFormat.spell` takes a `TIME` for a time only below 1.

**To try.** Under a format with no day, take the number for a date only if `NumericDate` finds it a likely one.

**Test.** `WorkbookCellsTest.aTimePastMidnightIsATimeOfDay` is expected to fail.
