# load cut a MySQL dump at each carriage return

Status: fixed
Kind: lost data

**Found by** a tester, on real processes.

**How it showed.** A description with CRLF in the last column was stored with only its first line, and counted as loaded.

**Cause.** MySQL escapes a line feed and leaves a carriage return bare. The CSV parser ends a row at either.

**Fix.** In a table with escapes, `Dialect` gives a bare carriage return its escape, unless a row's end follows or the file has no line feeds.

**Test.** `BackslashesTest.aBareCarriageReturnEndsNoRowOfADump` and `unlessItHasNoLineFeeds`.

**Cost.** None.

The first fix took a cell's guarded line feed for the end of a row, and so found no listings in a dump whose rows end in carriage returns. A second tester found that. `BackslashesTest.aGuardedLineFeedDoesNotSayHowRowsEnd`.
