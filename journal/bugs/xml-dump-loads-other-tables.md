# An XML export of a database loads its other tables as listings

Status: open
Kind: wrong answer

**Found by** a tester.

**How it shows.** A phpMyAdmin export has the tables `jobs` and `users`. The users become searchable listings, password hashes included, with no note. Under `--id-field id`, another table's rows can replace jobs. `--rows` cannot name one table.

**Suspected cause.** `XmlOutline.element` goes by the `name` attribute only for `field` and `column`, so all tables have one path.

**To try.** Tell `table` and `table_data` apart by their names, and let `--rows` give one. `Notices` should check XML too, since an error reply with a title loads as a listing.

**Test.** `XmlMeaningTest.anExportsOtherTablesAreNoListings` is expected to fail.
