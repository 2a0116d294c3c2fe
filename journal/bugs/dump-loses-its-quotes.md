# A database's text dump loses the quotes around a value

Status: open
Kind: wrong answer

**Found by** a tester.

**How it shows.** PostgreSQL's `COPY` and MySQL's `INTO OUTFILE` quote no cells. A value that begins and ends with a quote loses both, doubled quotes are halved, and `""` becomes no value, with no note. A value that only begins with one has the whole file refused.

**Suspected cause.** `ListingFile.readTable` knows that the table is a dump, but `CsvRows.read` still parses quotes unless `--no-quotes` is given.

**To try.** Take quotes for text in a dump unless `--quotes` is given, or ask.

**Test.** `DatabaseDumpsTest.quotesAroundAValueArePartOfIt` is expected to fail.
