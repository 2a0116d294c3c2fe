# A workbook's error cell is known only by its spelling

Status: fixed
Kind: wrong answer

**Found by** a tester.

**How it showed.** One `#NULL!` among salaries makes the field `text`, so a range on it compares letters. Two rows with that error for their id are stored under it, and the second replaces the first. `#N/A` is handled.

**Cause.** `Sheet` passed a cell of type `e` on as text, and `Values` knew six spellings.

**Fix.** A cell of that type has no value, whatever its text.

**Test.** `WorkbookCellsTest.anyErrorAmongNumbersIsNoValue`.

**Cost.** An error among numbers is left out of the source, where it was `null`.
