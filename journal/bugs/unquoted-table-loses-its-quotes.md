# A table with tabs and no quoting loses the quotes around a value

Status: open
Kind: wrong answer

**Found by** a comparison of [random tables](../reading-tables.md#measured) with what was read from them.

**How it shows.** A file has tabs, and its writer never quotes. Its value `"27"` is stored as `27`, with no note. It takes a feed with no `\N` so far, and no `--no-quotes` on record.

**Cause.** Such a file is byte for byte a CSV with tabs whose writer enclosed that cell, and `DialectSurvey` takes a table for CSV unless it has a dump's signs.

**Why it is open.** Asking about every needless quote would stop the ordinary files of writers that enclose all text. Asking only where other text is bare has not been tried.

**Test.** `TwoReadingsTest.quotesThatNoWriterOfCsvWouldNeedAreKeptOrAskedAbout` is expected to fail.
