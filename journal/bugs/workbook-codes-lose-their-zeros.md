# A workbook's postcodes, telephone numbers and references lose digits

Status: fixed
Kind: wrong answer

**Found by** a tester.

**How it showed.** Under `0####`, 01067 is stored as 1067, with no note. So it goes with any format that has a `#`, a condition such as `[<=99999]`, or a zero in its fixed text.

**Cause.** `CellFormat` read only the first section of a format, knew no `#`, and could not tell a zero in fixed text from a place for a digit.

**Fix.** `FormatSection` parses a format into conditions, fixed text and places. A whole number is a code if its section pads it or shows digits before its own. A field that is a number already gets the number, and ids from 0.3.0 [are kept](../reading-tables.md#earlier-loads).

**Test.** `WorkbookCellsTest.aCodeIsWhatItsCellShows` and `aCodeInAFieldOfNumbersIsItsNumber`.

**Cost.** A field that 0.3.0 mapped as a number gets its zeros only in a new index.
