# A workbook's error cell is known only by its spelling

Status: open
Kind: wrong answer

**Found by** a tester.

**How it shows.** One `#NULL!` among salaries makes the field `text`, so a range on it compares letters. Two rows with that error for their id are stored under it, and the second replaces the first. `#N/A` is handled.

**Suspected cause.** `Sheet.readCell` has no case for the type `e`, and `Values.PLACEHOLDERS` knows six spellings.

**To try.** Give no value for that type, and report the row if the cell is its id.

**Test.** `WorkbookCellsTest.anyErrorAmongNumbersIsNoValue` is expected to fail.
