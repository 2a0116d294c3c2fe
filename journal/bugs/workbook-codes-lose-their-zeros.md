# A workbook's postcodes, telephone numbers and references lose digits

Status: open
Kind: wrong answer

**Found by** a tester.

**How it shows.** Under `0####`, 01067 is stored as 1067, with no note. So it goes with any format that has a `#`, a condition such as `[<=99999]`, or a zero in its fixed text.

**Suspected cause.** `CellFormat.of` takes a format's first section whatever its condition, allows no `#` in a code, and cannot tell a fixed zero from a place for a digit.

**To try.** Parse a format into sections, fixed text and places. Take any whole number that is shown with a leading zero for a code.

**Test.** `WorkbookCellsTest.aCodeIsWhatItsCellShows` is expected to fail.
