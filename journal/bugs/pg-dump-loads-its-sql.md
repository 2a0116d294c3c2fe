# `pg_dump`'s SQL is loaded as one listing for each line

Status: fixed
Kind: other promise

**Found by** a tester.

**How it showed.** `load` of the plain output of `pg_dump -a -t jobs` writes listings such as `{"column_1": "SET row_security = off;"}`, and no right one. It exits with 1 only if some line has a comma.

**Cause.** The first line, `--`, passed for a heading: it has no word, so all its words were usual ones.

**Fix.** A heading needs a letter or a digit to count. A file that starts with a comment of SQL is refused by name, as is any row after `COPY`'s closing `\.`.

**Test.** `DatabaseDumpsTest.sqlIsRefusedByName`, `anotherTableIsNotLoadedAfterTheFirst` and `marksAloneAreNoHeadings`.

**Cost.** None.
