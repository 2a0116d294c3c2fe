# A table with tabs and quoted text was refused for a bare time of day

Status: fixed
Kind: other promise

**Found by** a tester of [the rule for quotes](unquoted-table-loses-its-quotes.md), before its release.

**How it showed.** `load` asked for `--quotes` if all text was quoted and `22:00:00` was bare, or if only `"C# Developer"` was quoted. 0.3.0 reads both rightly.

**Cause.** `NeedlessQuotes` took every bare cell of no known type for text, and `#` for a reason to quote only at a cell's start.

**Fix.** A bare cell is text only if it starts with a letter, and `#` is a reason anywhere.

**Test.** `TwoReadingsTest.quotesThatSomeWriterWouldPutThereEnclose`.

**Cost.** A table that never quotes, and none of whose bare cells starts with a letter, is not asked about.
