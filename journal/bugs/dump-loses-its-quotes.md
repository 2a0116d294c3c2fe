# A database's text dump loses the quotes around a value

Status: fixed
Kind: wrong answer

**Found by** a tester.

**How it showed.** PostgreSQL's `COPY` and MySQL's `INTO OUTFILE` quote no cells. A value that begins and ends with a quote loses both, doubled quotes are halved, and `""` becomes no value, with no note. A value that only begins with one has the whole file refused.

**Cause.** Escapes and quotes were decided by different classes, so a dump was still parsed with quotes.

**Fix.** `DialectSurvey` settles both. It reads a dump that has a quote at the start of a cell both ways, takes the one that makes an even table, and asks if both or neither do. See [Reading tables](../reading-tables.md).

**Test.** `DatabaseDumpsTest`; `LoadUnderRulesIT.aFeedKeepsTheDialectThatItsFirstFileShowed`.

**Cost.** Two more passes over such a dump, and one question for each feed whose quotes all enclose their cells.
