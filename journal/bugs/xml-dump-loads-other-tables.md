# An XML export of a database loads its other tables as listings

Status: fixed
Kind: wrong answer

**Found by** a tester.

**How it showed.** A phpMyAdmin export has the tables `jobs` and `users`. The users become searchable listings, password hashes included, with no note. Under `--id-field id`, another table's rows can replace jobs. `--rows` cannot name one table.

**Cause.** All tables had one path, since only a column went by its `name` attribute.

**Fix.** A table's name is part of its path. A file that names several needs `--rows` with one, even if the others are empty. The choice is [recorded](../what-a-feed-means.md), and a later export that lacks the table is refused. Rows that are not named like jobs are checked for notices, and refused if they are of two kinds, as in Django's exports. A lone element with no such name, as in an error's reply, needs `--rows`.

**Test.** `XmlMeaningTest.anExportsOtherTablesAreNoListings`, `aFileThatMayHaveOtherListingsOrNoneNeedsRows`, `aNoticeAmongRowsIsReported`, `twoTablesThatShareAnElementAreRefused`, and `FeedRecordIT.anExportsTableIsNamedOnceAndNoOtherTakesItsPlace`.

**Cost.** A feed whose first file has one listing, under a name unlike `job` or `row`, needs `--rows` once.
