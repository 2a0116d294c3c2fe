# A table with tabs and no quoting loses the quotes around a value

Status: fixed
Kind: wrong answer

**Found by** a comparison of [random tables](../reading-tables.md#measured) with what was read from them.

**How it shows.** A file has tabs, and its writer never quotes. Its value `"27"` is stored as `27`, with no note. It takes a feed with no `\N` so far, and no `--no-quotes` on record.

**Cause.** Such a file is also a CSV with tabs whose writer enclosed that cell, and `DialectSurvey` took a table for CSV unless it had a dump's signs.

**Fix.** Writers of CSV quote by a rule: all text, or every cell with certain characters. `NeedlessQuotes` looks for a quoted cell that no such rule explains, because text with the same characters is bare elsewhere, or a bare cell has a quote. `load` then asks for `--quotes` or `--no-quotes`, and records the answer. One doubled quote or enclosed separator shows that the file is CSV. Tables with commas or semicolons are not asked about, since people quote their cells by hand and programs must quote them.

**Measured.** Random tables of New York City's postings were written with tabs. Of 400 with no quoting and one value in quotes, it asked about 397. Of 2,000 by five rules of quoting, it asked about none.

**Limit.** If the only value with a space is `"Up early"`, the file is byte for byte that of a writer which quotes for spaces. It is read as that.

**Test.** `TwoReadingsTest.quotesThatNoWriterOfCsvWouldNeedAreAskedAbout` and `quotesThatSomeWriterWouldPutThereEnclose`.

**Cost.** One more scan of a table that has tabs or bars and a quoted cell, up to the first quote that is needed. A feed whose writer quotes some columns only needs `--quotes` once.
