# A workbook's time past midnight is loaded as a date in 1900

Status: fixed
Kind: wrong answer

**Found by** a tester.

**How it showed.** A shift's end is its start plus its hours, in the format `hh:mm`. For a night shift the number is 1 or more. The cell shows `06:00`, and `1900-01-01T06:00:00` is stored, with no note.

**Cause.** `CellFormat` took a format with no day for a time only if the number was below 1.

**Fix.** Under such a format a number is a date only from about 1980 to 2100. Any other is the time that the cell shows.

**Test.** `WorkbookCellsTest.aTimePastMidnightIsATimeOfDay`.

**Cost.** A field that 0.3.0 mapped as a date, because every shift ended past midnight, now refuses those rows. It needs a new index.
