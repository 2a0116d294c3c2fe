# `pg_dump`'s SQL is loaded as one listing for each line

Status: open
Kind: other promise

**Found by** a tester.

**How it shows.** `load` of the plain output of `pg_dump -a -t jobs` writes listings such as `{"column_1": "SET row_security = off;"}`, and no right one. It exits with 1 only if some line has a comma.

**Suspected cause.** The first line is `--`, so the file passes for a table of one column. `Headings.require` leaves the lines that equal the first out of its vote.

**To try.** Read the `COPY ... FROM stdin` block, or refuse SQL by name. Accept no headings without a letter.

**Test.** `DatabaseDumpsTest.theStatementsAroundATableAreNoListings` is expected to fail.
